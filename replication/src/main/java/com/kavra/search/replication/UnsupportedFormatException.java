package com.kavra.search.replication;

/** Intact data has a format of a later release. That is no corruption, so the replica is kept. */
public final class UnsupportedFormatException extends IllegalStateException {
  public UnsupportedFormatException(String subject, int version) {
    super(
        "%s has format version %d, which this release cannot read; start the release that wrote it"
            .formatted(subject, version));
  }
}
