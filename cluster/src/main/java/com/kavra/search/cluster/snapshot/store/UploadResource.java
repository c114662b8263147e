package com.kavra.search.cluster.snapshot.store;

import java.io.Closeable;

/**
 * A directory or a multipart upload.
 *
 * @param releaseAction frees it unless it holds a blob, which fails any upload that still uses it
 */
public record UploadResource(String path, Closeable releaseAction) {}
