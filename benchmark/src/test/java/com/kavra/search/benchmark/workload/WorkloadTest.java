package com.kavra.search.benchmark.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Holds the generators to the distributions that docs/reference/benchmark-scenarios.md states. */
class WorkloadTest {
  private static final int LISTING_COUNT = 50_000;

  private final ListingGenerator listings = new ListingGenerator(7, LISTING_COUNT);

  @Test
  void listingDependsOnlyOnSeedAndNumber() {
    assertThat(new ListingGenerator(7, LISTING_COUNT).generateListing(12))
        .isEqualTo(listings.generateListing(12))
        .isNotEqualTo(new ListingGenerator(8, LISTING_COUNT).generateListing(12));
  }

  @Test
  void listingsHaveTheStatedSizeAndVocabulary() {
    BitSet termIds = new BitSet();
    for (int number = 0; number < LISTING_COUNT; number++) {
      Listing listing = listings.generateListing(number);
      assertThat(listing.toJson().length()).isBetween(650, 1_450);
      for (int position = 0; position < listing.description().getLength(); position++) {
        termIds.set(listing.description().getTermId(position));
      }
    }
    assertThat(termIds.cardinality()).isGreaterThan(200_000);
  }

  @Test
  void titlesAndCategoriesHaveTheStatedNoise() {
    IntSummaryStatistics lengths = new IntSummaryStatistics();
    List<Integer> frequencies = new ArrayList<>();
    int wrongCategoryCount = 0;
    for (int number = 0; number < LISTING_COUNT; number++) {
      Listing listing = listings.generateListing(number);
      Text title = listing.title();
      lengths.accept(title.getLength());
      IntStream.range(0, title.getLength())
          .map(title::getTermId)
          .distinct()
          .map(title::countTerm)
          .forEach(frequencies::add);
      wrongCategoryCount +=
          listing.category() == listings.generateIdentity(number).category() ? 0 : 1;
    }

    assertThat(List.of(lengths.getMin(), lengths.getMax())).containsExactly(3, 30);
    assertThat(lengths.getAverage()).isCloseTo(11.5, within(0.3));
    assertThat(computeShare(frequencies, frequency -> frequency > 1))
        .isCloseTo(0.04, within(0.003));
    assertThat((double) wrongCategoryCount / LISTING_COUNT).isCloseTo(0.10, within(0.005));
  }

  @Test
  void simpleSearchesHaveTheStatedMix() {
    SearchGenerator generator = new SearchGenerator(listings, 1);
    List<Search> searches = Stream.generate(generator::generateSimpleSearch).limit(50_000).toList();
    Set<Text> texts = new HashSet<>();

    assertThat(computeShare(searches, search -> texts.add(getWords(search)))).isBetween(0.3, 0.8);
    assertThat(computeShare(searches, search -> !search.filters().isEmpty())).isBetween(0.55, 0.65);
    assertThat(computeShare(searches, search -> search.sort() != Search.Sort.RELEVANCE))
        .isBetween(0.3, 0.36);
  }

  @Test
  void distinctSearchesNeverRepeatAText() {
    SearchGenerator generator = new SearchGenerator(listings, 1);

    Stream<Search> searches = Stream.generate(generator::generateDistinctSearch).limit(50_000);

    assertThat(searches.map(WorkloadTest::getWords).distinct().count()).isEqualTo(50_000);
  }

  @Test
  void updatesHaveTheStatedMixAndSkew() {
    List<Update> updates = generateUpdates();
    Multiset<Long> numbers = HashMultiset.create();
    updates.forEach(update -> numbers.add(update.number()));

    assertThat(computeShare(updates, update -> !(update instanceof Update.Partial)))
        .isCloseTo(0.05, within(0.005));
    assertThat(
            computeShare(
                updates,
                update -> update instanceof Update.Partial partial && partial.title() != null))
        .isCloseTo(0.10, within(0.005));
    assertThat(numbers.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElseThrow())
        .isGreaterThan(50 * updates.size() / LISTING_COUNT);
  }

  @Test
  void updatesAddressOnlyLiveListings() {
    Set<Long> live = new HashSet<>(LongStream.range(0, LISTING_COUNT).boxed().toList());
    for (Update update : generateUpdates()) {
      boolean isValid =
          switch (update) {
            case Update.Partial partial -> live.contains(partial.number());
            case Update.Create create -> live.add(create.number());
            case Update.Delete delete -> live.remove(delete.number());
          };
      assertThat(isValid).as("%s", update).isTrue();
    }
  }

  private List<Update> generateUpdates() {
    UpdateGenerator generator = new UpdateGenerator(listings, UpdateMix.MARKETPLACE, 1);
    return Stream.generate(generator::generateUpdate).limit(200_000).toList();
  }

  private static Text getWords(Search search) {
    return ((TextQuery.Words) search.query()).words();
  }

  private static <T> double computeShare(List<T> values, Predicate<T> predicate) {
    return (double) values.stream().filter(predicate).count() / values.size();
  }
}
