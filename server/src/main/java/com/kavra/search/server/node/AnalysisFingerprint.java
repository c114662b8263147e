package com.kavra.search.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.cluster.metadata.CorruptStateException;
import com.kavra.search.cluster.metadata.StateFile;
import com.kavra.search.model.codec.Codec;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A hash of the JDK's Unicode tables, which tokenizers and case filters read. Logs hold documents
 * and not tokens, so replicas on JDKs with different tables could index different terms. Lucene's
 * own tables ship with the release, whose golden tests fix them.
 */
final class AnalysisFingerprint {
  private static final Logger LOGGER = LoggerFactory.getLogger(AnalysisFingerprint.class);

  private AnalysisFingerprint() {}

  static long computeFingerprint() {
    long hash = 0;
    for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
      hash = 31 * hash + Character.getType(codePoint);
      hash = 31 * hash + Character.toLowerCase(codePoint);
      hash = 31 * hash + Character.toUpperCase(codePoint);
    }
    return hash;
  }

  /**
   * Stores {@code fingerprint}, or throws if the directory has another and {@code allowsChange} is
   * false.
   */
  static void claimDirectory(Path dataDirectory, long fingerprint, boolean allowsChange) {
    var file =
        new StateFile<>(dataDirectory.resolve("analysis-fingerprint"), Codec.ofRecord(Long.class));
    try {
      if (file.read() == fingerprint) {
        return;
      }
      checkArgument(
          allowsChange,
          "data.directory [%s] was written on a JDK with other Unicode data, so text could be analyzed differently; use that JDK release, or set analysis.allow_unicode_change=true",
          dataDirectory);
    } catch (CorruptStateException e) {
      LOGGER.debug("The directory has no analysis fingerprint yet", e);
    }
    try {
      file.replace(fingerprint);
    } catch (UncheckedIOException e) {
      // A node must start on a full disk, because only a running node can free space.
      LOGGER.warn("Cannot store {}; the next start tries again", file.path(), e);
    }
  }
}
