package com.kavra.search.cluster.snapshot.store;

/** An entry of a listing. {@code path} is relative to the root of the {@link BlobStore}. */
public record BlobInfo(String path, long sizeBytes, long modifiedEpochMillis) {}
