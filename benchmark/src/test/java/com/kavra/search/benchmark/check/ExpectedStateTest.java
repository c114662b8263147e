package com.kavra.search.benchmark.check;

import static com.kavra.search.benchmark.workload.Update.Partial.UNCHANGED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.RowDirectory;
import com.kavra.search.benchmark.workload.Update;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExpectedStateTest {
  private static final int ROW = 7;

  private final ListingGenerator listings = new ListingGenerator(1, 100);
  private final ExpectedState state = new ExpectedState(listings);

  @Test
  void highestVersionWinsWhateverTheOrderOfAcknowledgements() {
    Update first = sendPriceUpdate(100);
    Update second = sendPriceUpdate(200);

    state.recordAcknowledged(second, 3);
    state.recordAcknowledged(first, 2);

    assertThat(state.getListing(ROW).priceCents()).isEqualTo(200);
  }

  @Test
  void rowIsQuietOnlyWithNoWriteInFlight() {
    ExpectedState.QuietRow before = state.findQuietRow(ROW).orElseThrow();
    Update update = sendPriceUpdate(100);
    assertThat(state.findQuietRow(ROW)).isEmpty();

    state.recordAcknowledged(update, 2);

    assertThat(state.isUnchanged(before)).isFalse();
    assertThat(state.isUnchanged(state.findQuietRow(ROW).orElseThrow())).isTrue();
  }

  @Test
  void notFoundIsRightOnlyAfterADelete() {
    assertThat(state.recordNotFound(sendPriceUpdate(100))).isFalse();

    Update racing = sendPriceUpdate(200);
    state.beginReplacement(ROW);

    assertThat(state.recordNotFound(racing)).isTrue();
  }

  @Test
  void refusedUpdateNeedsNoRepairButUnknownOutcomeDoes() {
    state.recordFailed(sendPriceUpdate(100), false);
    assertThat(collectRepairs()).isEmpty();

    state.recordFailed(sendPriceUpdate(200), true);

    assertThat(state.findQuietRow(ROW)).isEmpty();
    assertThat(collectRepairs()).containsExactly(new Update.Create(listings.generateListing(ROW)));
  }

  @Test
  void failedReplacementBlocksItsRowUntilRepaired() {
    Update delete = new Update.Delete(state.beginReplacement(ROW));
    state.recordSent(delete);
    state.recordFailed(delete, false);
    assertThat(state.getListingNumber(ROW)).isEqualTo(RowDirectory.UNAVAILABLE);

    assertThat(collectRepairs())
        .containsExactly(delete, new Update.Create(listings.generateListing(100 + ROW)));
    assertThat(state.getListingNumber(ROW)).isEqualTo(100 + ROW);
  }

  @Test
  void fileKeepsTheStateAndDetectsCorruption(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("state");
    state.recordAcknowledged(sendPriceUpdate(100), 2);
    ExpectedStateFile.writeState(state, file);
    assertThat(ExpectedStateFile.readState(file).getListing(ROW)).isEqualTo(state.getListing(ROW));

    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 6] ^= 1;
    Files.write(file, bytes);

    assertThatIOException().isThrownBy(() -> ExpectedStateFile.readState(file));
  }

  private Update sendPriceUpdate(int priceCents) {
    Update update = new Update.Partial(ROW, priceCents, UNCHANGED, UNCHANGED, UNCHANGED, null);
    state.recordSent(update);
    return update;
  }

  @Test
  void failedRepairLeavesItsRowsUnsettled() {
    var _ = state.beginReplacement(0);

    assertThatThrownBy(
            () ->
                state.repairRows(
                    _ -> {
                      throw new IllegalStateException("refused");
                    }))
        .hasMessage("refused");

    assertThat(state.isSettled()).isFalse();
    assertThat(collectRepairs()).hasSize(1);
    assertThat(state.isSettled()).isTrue();
  }

  private List<Update> collectRepairs() {
    List<Update> repairs = new ArrayList<>();
    state.repairRows(repairs::addAll);
    return repairs;
  }
}
