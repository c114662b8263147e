package com.kavra.search.acceptance.faults.check;

import static com.kavra.search.acceptance.faults.history.Command.Kind.CONDITIONAL_UPDATE;
import static com.kavra.search.acceptance.faults.history.Command.Kind.CREATE;
import static com.kavra.search.acceptance.faults.history.Command.Kind.DELETE;
import static com.kavra.search.acceptance.faults.history.Command.Kind.INDEX;
import static com.kavra.search.acceptance.faults.history.Command.Kind.UPDATE_NUMBERS;
import static com.kavra.search.acceptance.faults.history.Command.Kind.UPDATE_TEXT;
import static com.kavra.search.acceptance.faults.history.Write.Outcome.CONFLICT;
import static com.kavra.search.acceptance.faults.history.Write.Outcome.CREATED;
import static com.kavra.search.acceptance.faults.history.Write.Outcome.DELETED;
import static com.kavra.search.acceptance.faults.history.Write.Outcome.NOT_FOUND;
import static com.kavra.search.acceptance.faults.history.Write.Outcome.REFUSED;
import static com.kavra.search.acceptance.faults.history.Write.Outcome.UNKNOWN;
import static com.kavra.search.acceptance.faults.history.Write.Outcome.UPDATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.acceptance.faults.history.Command;
import com.kavra.search.acceptance.faults.history.Exchange;
import com.kavra.search.acceptance.faults.history.Filter;
import com.kavra.search.acceptance.faults.history.History;
import com.kavra.search.acceptance.faults.history.Listing;
import com.kavra.search.acceptance.faults.history.Read;
import com.kavra.search.acceptance.faults.history.Read.Hit;
import com.kavra.search.acceptance.faults.history.Write;
import com.kavra.search.acceptance.faults.history.Write.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every checker rejects a history that breaks its promise, and accepts legal concurrency. */
final class CheckersTest {
  private static final int KEY = 0;
  private static final Hit FIRST_VERSION = new Hit(KEY, 1, new Listing(1, 1, 1));

  /** The result of write 2, if it updates the numbers. */
  private static final Hit SECOND_VERSION = new Hit(KEY, 2, new Listing(2, 1, 2));

  private final List<Write> writes = new ArrayList<>();
  private final List<Read> reads = new ArrayList<>();
  private long nowNanos;

  @BeforeEach
  void createDocument() {
    addWrite(INDEX, CREATED, 1);
  }

  @Test
  void acceptsSequentialHistory() {
    addWrite(UPDATE_NUMBERS, UPDATED, 2);
    addSearch(SECOND_VERSION);
    addFacet(1, 0L, 1L, 0L, 0L);
    addWrite(CREATE, CONFLICT, 0);
    addConditionalUpdate(1, CONFLICT, 0);
    addConditionalUpdate(2, UPDATED, 3);
    addWrite(DELETE, DELETED, 4);
    addWrite(UPDATE_TEXT, NOT_FOUND, 0);
    addSearch();
    addCount(0);
    assertViolatedCheckers();
  }

  @Test
  void acceptsEitherVersionWhileWriteIsUnacknowledged() {
    addWrite(UPDATE_NUMBERS, UNKNOWN, 0);
    addSearch(SECOND_VERSION);
    addSearch(FIRST_VERSION);
    assertViolatedCheckers();
  }

  @Test
  void acceptsUnknownDeleteThatAppliesLate() {
    addWrite(DELETE, UNKNOWN, 0);
    addWrite(UPDATE_NUMBERS, UPDATED, 2);
    addCount(0);
    addWrite(INDEX, CREATED, 4);
    assertViolatedCheckers();
  }

  @Test
  void rejectsUnknownDeleteAsExplanationIfItNeverApplied() {
    addWrite(DELETE, UNKNOWN, 0);
    addSearch();
    addWrite(INDEX, UPDATED, 2);
    assertViolatedCheckers("FreshnessChecker");
  }

  @Test
  void rejectsLostAcknowledgedWrite() {
    addWrite(UPDATE_NUMBERS, UPDATED, 2);
    addWrite(INDEX, UPDATED, 2);
    assertViolatedCheckers("DurabilityChecker");
  }

  @Test
  void rejectsVisibleRefusedWrite() {
    addWrite(UPDATE_NUMBERS, REFUSED, 0);
    addSearch(SECOND_VERSION);
    assertViolatedCheckers("RefusalChecker");
  }

  @Test
  void rejectsRefusedWriteThatAppliedUnseen() {
    addWrite(UPDATE_NUMBERS, REFUSED, 0);
    addWrite(INDEX, UPDATED, 3);
    assertViolatedCheckers("AtMostOnceChecker", "WriteConditionChecker");
  }

  @Test
  void rejectsUnknownWriteThatAppliedTwiceUnseen() {
    addWrite(UPDATE_NUMBERS, UNKNOWN, 0);
    addWrite(INDEX, UPDATED, 4);
    assertViolatedCheckers("AtMostOnceChecker");
  }

  @Test
  void rejectsWriteSeenAtTwoVersions() {
    addWrite(UPDATE_NUMBERS, UPDATED, 2);
    addSearch(new Hit(KEY, 3, SECOND_VERSION.listing()));
    assertViolatedCheckers("AtMostOnceChecker");
  }

  @Test
  void rejectsWritesAppliedOutOfAcknowledgementOrder() {
    addWrite(INDEX, UPDATED, 3);
    addWrite(INDEX, UPDATED, 2);
    assertViolatedCheckers("WriteOrderChecker", "WriteConditionChecker");
  }

  @Test
  void rejectsReorderedBulkItems() {
    Exchange bulk = createExchange();
    writes.add(new Write(new Command(2, KEY, INDEX), bulk, UPDATED, 3));
    writes.add(new Write(new Command(3, KEY, INDEX), bulk, UPDATED, 2));
    assertViolatedCheckers("WriteOrderChecker");
  }

  @Test
  void rejectsSecondCreate() {
    addWrite(CREATE, CREATED, 2);
    assertViolatedCheckers("WriteConditionChecker");
  }

  @Test
  void rejectsNotFoundForExistingDocument() {
    addWrite(UPDATE_TEXT, NOT_FOUND, 0);
    assertViolatedCheckers("WriteConditionChecker");
  }

  @Test
  void rejectsConditionalUpdateOfNewerVersion() {
    addWrite(UPDATE_NUMBERS, UPDATED, 2);
    addConditionalUpdate(1, UPDATED, 3);
    assertViolatedCheckers("WriteConditionChecker");
  }

  @Test
  void rejectsConflictWithCurrentVersion() {
    addConditionalUpdate(1, CONFLICT, 0);
    assertViolatedCheckers("WriteConditionChecker");
  }

  @Test
  void rejectsStaleHit() {
    addWrite(UPDATE_NUMBERS, UPDATED, 2);
    addSearch(FIRST_VERSION);
    assertViolatedCheckers("FreshnessChecker");
  }

  @Test
  void rejectsHitOfDeletedDocument() {
    addWrite(DELETE, DELETED, 2);
    addSearch(FIRST_VERSION);
    assertViolatedCheckers("FreshnessChecker");
  }

  @Test
  void rejectsLostPartialUpdate() {
    addWrite(UPDATE_NUMBERS, UPDATED, 2);
    addWrite(UPDATE_TEXT, UPDATED, 3);
    addSearch(new Hit(KEY, 3, new Listing(3, 3, 1)));
    assertViolatedCheckers("DocumentContentChecker");
  }

  @Test
  void rejectsHitOutsideFilter() {
    var filter = new Filter(Filter.Kind.STOCK_TERM, 3);
    reads.add(
        new Read(
            Read.Kind.SEARCH,
            createExchange(),
            KEY,
            KEY + 1,
            filter,
            1,
            List.of(FIRST_VERSION),
            List.of()));
    assertViolatedCheckers("DocumentContentChecker", "CountChecker");
  }

  @Test
  void rejectsFullPageThatOmitsHigherPrice() {
    List<Hit> page = indexPage();
    addTopSearch(Read.Kind.TOP_SEARCH, page);
    assertViolatedCheckers();

    addWrite(UPDATE_NUMBERS, UPDATED, 2);
    addTopSearch(Read.Kind.TOP_SEARCH, page);
    assertViolatedCheckers("FreshnessChecker");
  }

  @Test
  void rejectsFullPageThatOmitsHigherScore() {
    List<Hit> page = indexPage();
    addTopSearch(Read.Kind.TOP_RELEVANCE_SEARCH, page);
    assertViolatedCheckers();

    addWrite(UPDATE_TEXT, UPDATED, 2);
    addTopSearch(Read.Kind.TOP_RELEVANCE_SEARCH, page);
    assertViolatedCheckers("FreshnessChecker");
  }

  @Test
  void rejectsDuplicateHit() {
    addSearch(FIRST_VERSION, FIRST_VERSION);
    assertViolatedCheckers("DuplicateChecker");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void rejectsWrongCount(long count) {
    addCount(count);
    assertViolatedCheckers("CountChecker");
  }

  @Test
  void rejectsStaleFacet() {
    addWrite(UPDATE_TEXT, UPDATED, 2);
    addFacet(1, 0L, 1L, 0L, 0L);
    assertViolatedCheckers("CountChecker");
  }

  private void addWrite(Command.Kind kind, Outcome outcome, long version) {
    writes.add(
        new Write(new Command(writes.size() + 1, KEY, kind), createExchange(), outcome, version));
  }

  private void addConditionalUpdate(long expectedVersion, Outcome outcome, long version) {
    var command = new Command(writes.size() + 1, KEY, CONDITIONAL_UPDATE, expectedVersion, 0);
    writes.add(new Write(command, createExchange(), outcome, version));
  }

  /** Indexes enough other keys to fill a page, and returns them from the newest to the oldest. */
  private List<Hit> indexPage() {
    List<Hit> page = new ArrayList<>();
    for (int key = Read.TOP_SEARCH_SIZE; key > KEY; key--) {
      var command = new Command(writes.size() + 1, key, INDEX);
      writes.add(new Write(command, createExchange(), CREATED, 1));
      page.addFirst(new Hit(key, 1, command.applyTo(Listing.ABSENT)));
    }
    return page;
  }

  private void addSearch(Hit... hits) {
    addRead(Read.Kind.SEARCH, hits.length, List.of(hits), List.of());
  }

  private void addTopSearch(Read.Kind kind, List<Hit> page) {
    int keyCount = page.size() + 1;
    reads.add(
        new Read(kind, createExchange(), KEY, keyCount, Filter.NONE, keyCount, page, List.of()));
  }

  private void addCount(long count) {
    addRead(Read.Kind.COUNT, count, List.of(), List.of());
  }

  private void addFacet(long total, Long... brandCounts) {
    addRead(Read.Kind.FACET, total, List.of(), List.of(brandCounts));
  }

  private void addRead(Read.Kind kind, long total, List<Hit> hits, List<Long> brandCounts) {
    reads.add(
        new Read(kind, createExchange(), KEY, KEY + 1, Filter.NONE, total, hits, brandCounts));
  }

  /** Returns an exchange that starts after all earlier ones have ended. */
  private Exchange createExchange() {
    nowNanos += 2;
    return new Exchange(0, nowNanos - 1, nowNanos);
  }

  private void assertViolatedCheckers(String... expectedNames) {
    List<Violation> violations = Checkers.findViolations(new History(writes, reads, List.of()));
    assertThat(violations.stream().map(Violation::checkerName).distinct())
        .as("%s", violations)
        .containsExactlyInAnyOrder(expectedNames);
  }
}
