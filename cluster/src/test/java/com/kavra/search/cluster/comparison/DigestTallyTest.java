package com.kavra.search.cluster.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.cluster.shard.protocol.ComparisonResult.Outcome;
import com.kavra.search.cluster.shard.protocol.ComparisonResult.ReplicaDigest;
import com.kavra.search.engine.ContentDigest;
import com.kavra.search.model.NodeId;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DigestTallyTest {
  /**
   * Each character is the digest of one replica, in upper case for an unconfirmed copy, or {@code
   * -} for none. Voters come first.
   */
  @ParameterizedTest
  @CsvSource({
    "aaa,    3, false, EQUAL,            a",
    "a,      1, false, EQUAL,",
    "aa-,    3, false, INCOMPLETE,       a",
    "aba,    3, false, MINORITY_DIFFERS, a",
    "aabbbb, 3, false, MINORITY_DIFFERS, a",
    "aab,    1, false, MINORITY_DIFFERS, a",
    "ab,     1, false, NO_MAJORITY,",
    "abaa,   2, false, NO_MAJORITY,",
    "ab-,    3, false, NO_MAJORITY,",
    "aab--,  5, false, NO_MAJORITY,",
    "aAb,    3, false, NO_MAJORITY,",
    "AAb,    3, false, NO_MAJORITY,",
    "aaB,    3, false, MINORITY_DIFFERS, a",
    "aaAbb,  5, false, NO_MAJORITY,",
    "aaAbB,  5, false, MINORITY_DIFFERS, a",
    "aA-,    3, false, INCOMPLETE,",
    "aAA,    3, false, EQUAL,            a",
    "a--,    3, true,  NO_MAJORITY,",
    "aaa,    3, true,  EQUAL,            a"
  })
  void onlyAMajorityOfVotersDecides(
      String digests,
      int voterCount,
      boolean hadUnresolvedDivergence,
      Outcome expectedOutcome,
      Character expectedMajority) {
    List<ReplicaDigest> replicas =
        IntStream.range(0, digests.length())
            .mapToObj(i -> new ReplicaDigest(new NodeId(i + 1), createDigest(digests.charAt(i))))
            .toList();
    DigestTally tally =
        new DigestTally(
            replicas.stream().limit(voterCount).map(ReplicaDigest::node).toList(),
            replicas,
            IntStream.range(0, digests.length())
                .filter(i -> Character.isUpperCase(digests.charAt(i)))
                .mapToObj(i -> replicas.get(i).node())
                .collect(Collectors.toSet()));

    assertThat(tally.computeOutcome(hadUnresolvedDivergence)).isEqualTo(expectedOutcome);
    assertThat(tally.findMajorityDigest()).isEqualTo(createDigest(expectedMajority));
  }

  private static ContentDigest createDigest(Character symbol) {
    return symbol == null || symbol == '-'
        ? null
        : new ContentDigest(1, 0, Character.toLowerCase(symbol));
  }
}
