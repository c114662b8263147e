package com.kavra.search.server.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class AnalysisFingerprintTest {
  @Test
  void otherUnicodeDataIsRefusedUntilTheChangeIsAllowed(@TempDir Path directory) {
    AnalysisFingerprint.claimDirectory(directory, 1, /* allowsChange= */ false);
    assertRefused(directory, 2);

    AnalysisFingerprint.claimDirectory(directory, 2, /* allowsChange= */ true);
    AnalysisFingerprint.claimDirectory(directory, 2, /* allowsChange= */ false);
    assertRefused(directory, 1);
  }

  private static void assertRefused(Path directory, long fingerprint) {
    assertThatThrownBy(
            () ->
                AnalysisFingerprint.claimDirectory(
                    directory, fingerprint, /* allowsChange= */ false))
        .hasMessageContaining("analysis.allow_unicode_change");
  }
}
