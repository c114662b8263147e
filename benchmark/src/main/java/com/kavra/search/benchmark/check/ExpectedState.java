package com.kavra.search.benchmark.check;

import static com.google.common.base.Preconditions.checkArgument;
import static com.kavra.search.benchmark.workload.Update.Partial.UNCHANGED;

import com.kavra.search.benchmark.workload.Listing;
import com.kavra.search.benchmark.workload.ListingGenerator;
import com.kavra.search.benchmark.workload.RowDirectory;
import com.kavra.search.benchmark.workload.Update;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the index must hold, given the writes that were acknowledged. Thread-safe: a row is guarded
 * by its lock stripe.
 *
 * <p>Writes to one listing may be in flight together, so each field keeps the value with the
 * highest acknowledged {@code _version}. A row whose content is not known (its create failed, or
 * the outcome of an update is unknown) is unsettled until {@link #repairRows} rewrites it.
 */
public final class ExpectedState implements RowDirectory {
  // A row is INTS_PER_ROW consecutive ints. Each field is a value followed by its version.
  private static final int REPLACEMENT_COUNT = 0;
  private static final int STATUS = 1;
  private static final int SENT_COUNT = 2;
  private static final int IN_FLIGHT_COUNT = 3;
  private static final int PRICE = 4;
  private static final int STOCK = 6;
  private static final int POPULARITY = 8;
  private static final int TITLE_REVISION = 10;
  static final int INTS_PER_ROW = 12;

  private static final int SETTLED = 0;
  private static final int CREATING = 1;
  private static final int UNKNOWN = 2;
  private static final int MAX_ROW_COUNT = 175_000_000;
  private static final int LOCK_COUNT = 4_096;

  /** A row with no write in flight. {@code sentCount} changes when another write is sent. */
  public record QuietRow(Listing listing, int sentCount) {}

  private final ListingGenerator listings;
  private final int[] cells;
  private final Object[] locks = Stream.generate(Object::new).limit(LOCK_COUNT).toArray();

  /** Bounded by the row count: {@link #repairRows} empties it after every run. */
  private final Queue<Update> failedDeletes = new ConcurrentLinkedQueue<>();

  private volatile int rowCount;

  /** Creates the state of a freshly loaded corpus. */
  public ExpectedState(ListingGenerator listings) {
    this(listings, listings.getRowCount());
  }

  /** Creates the state of a corpus of which the first {@code rowCount} rows are freshly loaded. */
  public ExpectedState(ListingGenerator listings, int rowCount) {
    checkArgument(
        listings.getRowCount() <= MAX_ROW_COUNT,
        "one process can track at most %s listings, got %s; pass --processes",
        MAX_ROW_COUNT,
        listings.getRowCount());
    this.listings = listings;
    this.rowCount = rowCount;
    this.cells = new int[listings.getRowCount() * INTS_PER_ROW];
  }

  public ListingGenerator getListings() {
    return listings;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  /** Records that the rows before {@code endRow} are loaded. No run may be active. */
  public void recordLoaded(int endRow) {
    rowCount = endRow;
  }

  @Override
  public long getListingNumber(int row) {
    synchronized (getLock(row)) {
      return cells[row * INTS_PER_ROW + STATUS] == CREATING ? UNAVAILABLE : getCurrentNumber(row);
    }
  }

  @Override
  public long beginReplacement(int row) {
    int base = row * INTS_PER_ROW;
    synchronized (getLock(row)) {
      long number = getListingNumber(row);
      if (number != UNAVAILABLE) {
        cells[base + REPLACEMENT_COUNT]++;
        cells[base + STATUS] = CREATING;
        cells[base + SENT_COUNT]++;
        for (int field = PRICE; field <= TITLE_REVISION; field += 2) {
          cells[base + field + 1] = 0;
        }
      }
      return number;
    }
  }

  /** Must precede the sending of {@code update}, and be followed by one of the outcomes below. */
  public void recordSent(Update update) {
    int row = listings.getRow(update.number());
    synchronized (getLock(row)) {
      cells[row * INTS_PER_ROW + SENT_COUNT]++;
      cells[row * INTS_PER_ROW + IN_FLIGHT_COUNT]++;
    }
  }

  public void recordAcknowledged(Update update, int version) {
    int row = listings.getRow(update.number());
    int base = row * INTS_PER_ROW;
    synchronized (getLock(row)) {
      cells[base + IN_FLIGHT_COUNT]--;
      if (update.number() != getCurrentNumber(row)) {
        return;
      }
      if (update instanceof Update.Partial partial) {
        setField(base + PRICE, partial.priceCents(), version);
        setField(base + STOCK, partial.stock(), version);
        setField(base + POPULARITY, partial.popularity(), version);
        setField(base + TITLE_REVISION, partial.titleRevision(), version);
      } else {
        cells[base + STATUS] = SETTLED;
      }
    }
  }

  /** Records a failed write. {@code mayHaveApplied} is false if it was refused or never sent. */
  public void recordFailed(Update update, boolean mayHaveApplied) {
    int row = listings.getRow(update.number());
    synchronized (getLock(row)) {
      cells[row * INTS_PER_ROW + IN_FLIGHT_COUNT]--;
      if (update instanceof Update.Delete) {
        failedDeletes.add(update);
      } else if (mayHaveApplied && update.number() == getListingNumber(row)) {
        cells[row * INTS_PER_ROW + STATUS] = UNKNOWN;
      }
    }
  }

  /** Records "not found" and returns whether that is right: an update lost a race to a delete. */
  public boolean recordNotFound(Update update) {
    int row = listings.getRow(update.number());
    synchronized (getLock(row)) {
      cells[row * INTS_PER_ROW + IN_FLIGHT_COUNT]--;
      return update instanceof Update.Partial && update.number() != getCurrentNumber(row);
    }
  }

  /**
   * Passes the writes that settle every row to {@code writer}, which must apply them all or throw.
   * No run may be active.
   */
  public void repairRows(Consumer<List<Update>> writer) {
    int[] rows = listUnsettledRows().toArray();
    List<Update> repairs = new ArrayList<>(failedDeletes);
    Arrays.stream(rows).forEach(row -> repairs.add(new Update.Create(getListing(row))));
    writer.accept(repairs);
    failedDeletes.clear();
    Arrays.stream(rows).forEach(row -> cells[row * INTS_PER_ROW + STATUS] = SETTLED);
  }

  /** Returns whether the content of every row is known. No run may be active. */
  public boolean isSettled() {
    return failedDeletes.isEmpty() && listUnsettledRows().findAny().isEmpty();
  }

  /** Returns the row if its content is known and no write to it is in flight. */
  public Optional<QuietRow> findQuietRow(int row) {
    int base = row * INTS_PER_ROW;
    synchronized (getLock(row)) {
      return cells[base + STATUS] == SETTLED && cells[base + IN_FLIGHT_COUNT] == 0
          ? Optional.of(new QuietRow(getListing(row), cells[base + SENT_COUNT]))
          : Optional.empty();
    }
  }

  /** Returns whether no write was sent to the row since {@code quietRow} was read. */
  public boolean isUnchanged(QuietRow quietRow) {
    int row = listings.getRow(quietRow.listing().number());
    synchronized (getLock(row)) {
      return cells[row * INTS_PER_ROW + SENT_COUNT] == quietRow.sentCount();
    }
  }

  /** Returns the listing in {@code row}. The caller holds the row's lock, or no run is active. */
  Listing getListing(int row) {
    int base = row * INTS_PER_ROW;
    Listing listing =
        listings.generateListing(getCurrentNumber(row), getField(base + TITLE_REVISION, 0));
    return listing.withNumbers(
        getField(base + PRICE, listing.priceCents()),
        getField(base + STOCK, listing.stock()),
        getField(base + POPULARITY, listing.popularity()));
  }

  /** Returns whether the row's title differs from the one that the bulk load stored. */
  boolean hasNewTitle(int row) {
    int base = row * INTS_PER_ROW;
    return cells[base + REPLACEMENT_COUNT] > 0 || getField(base + TITLE_REVISION, 0) != 0;
  }

  /** Returns whether a write was ever sent to {@code row}. If not, its cells are all 0. */
  boolean isWritten(int row) {
    return cells[row * INTS_PER_ROW + SENT_COUNT] != 0;
  }

  int[] getCells() {
    return cells;
  }

  private IntStream listUnsettledRows() {
    return IntStream.range(0, rowCount)
        .filter(row -> cells[row * INTS_PER_ROW + STATUS] != SETTLED);
  }

  private long getCurrentNumber(int row) {
    return listings.getNumber(row, cells[row * INTS_PER_ROW + REPLACEMENT_COUNT]);
  }

  private int getField(int cell, int initialValue) {
    return cells[cell + 1] == 0 ? initialValue : cells[cell];
  }

  private void setField(int cell, int value, int version) {
    if (value != UNCHANGED && version > cells[cell + 1]) {
      cells[cell] = value;
      cells[cell + 1] = version;
    }
  }

  private Object getLock(int row) {
    return locks[row % LOCK_COUNT];
  }
}
