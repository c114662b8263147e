package com.kavra.search.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When the reserve lends its space, and takes it back. Sizes are in KiB, for those in MiB. */
final class DeletionReserveTest {
  private static final long DISK_RESERVE_BYTES = 64 << 10;

  private Path file;
  private DeletionReserve reserve;

  @BeforeEach
  void allocateReserve(@TempDir Path directory) throws IOException {
    file = directory.resolve("reserve");
    reserve = new DeletionReserve(file);
    reserve.enable(DISK_RESERVE_BYTES, /* fileExecutor= */ _ -> {});
    reserve.allocateIfMissing(2 * DISK_RESERVE_BYTES);
  }

  @ParameterizedTest
  @CsvSource({"16, 48, true", "17, 64, false", "1, 47, false"})
  void lendsIfTheCopyThenFitsAndLeavesTheDiskReserve(
      long missingKibibytes, long freeKibibytesAfterCopy, boolean expected) throws IOException {
    assertThat(reserve.tryLendSpace(missingKibibytes << 10, freeKibibytesAfterCopy << 10))
        .isEqualTo(expected);
    assertThat(file).hasSize(expected ? 0 : 16 << 10);
  }

  @ParameterizedTest
  @CsvSource({"128, true", "127, false", "49, false", "48, true", "24, true", "23, false"})
  void loanEndsWithSpareSpaceOrOnceWritesAreRefused(long freeKibibytes, boolean expected)
      throws IOException {
    assertThat(reserve.tryLendSpace(/* missingBytes= */ 1, DISK_RESERVE_BYTES)).isTrue();
    DeletionReserve restarted = new DeletionReserve(file);
    restarted.enable(DISK_RESERVE_BYTES, /* fileExecutor= */ _ -> {});

    restarted.allocateIfMissing(freeKibibytes << 10);

    assertThat(file).hasSize(expected ? 16 << 10 : 0);
  }

  @ParameterizedTest
  @CsvSource({"128, true", "48, false"})
  void spaceOfADeletionIsNotTakenBackEarly(long freeKibibytes, boolean expected)
      throws IOException {
    Files.delete(file);

    reserve.allocateIfMissing(freeKibibytes << 10);

    assertThat(Files.exists(file)).isEqualTo(expected);
  }
}
