package com.kavra.search.engine.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.kavra.search.engine.DocumentAddress;
import com.kavra.search.engine.EngineSnapshot;
import com.kavra.search.engine.FieldStatistics;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.column.DocumentBits;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.PositionLists;
import com.kavra.search.engine.postings.TermIterator;
import com.kavra.search.model.DocumentIds;
import com.kavra.search.model.PartitionId;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.lucene.util.BytesRef;

/** What an engine should hold, in plain maps, and its comparison with a snapshot. */
record StorageModel(Map<PartitionedId, ExpectedState> entries) {
  record PartitionedId(PartitionId partition, String id) {}

  /** {@code members} maps each name to its JSON text, and is null for a tombstone. */
  record ExpectedState(
      Map<String, String> members, long version, long seqNo, long deletedAtMillis) {
    boolean isLive() {
      return members != null;
    }

    List<String> listTitleWords() {
      String title = members.getOrDefault("title", "").replace("\"", "");
      return Splitter.on(' ').omitEmptyStrings().splitToList(title);
    }
  }

  static String toJson(Map<String, String> members) {
    return members.entrySet().stream()
        .map(member -> '"' + member.getKey() + "\":" + member.getValue())
        .collect(joining(",", "{", "}"));
  }

  StorageModel copy() {
    return new StorageModel(new HashMap<>(entries));
  }

  /** Asserts that the snapshot has exactly the live documents of this model, each once (I8). */
  void verify(EngineSnapshot snapshot) throws IOException {
    Set<String> expectedTokens = new TreeSet<>();
    long liveCount = 0;
    long titleCount = 0;
    for (Map.Entry<PartitionedId, ExpectedState> mapEntry : entries.entrySet()) {
      PartitionedId key = mapEntry.getKey();
      ExpectedState entry = mapEntry.getValue();
      DocumentAddress address = snapshot.find(key.id, key.partition::equals);
      assertThat(address != null).as("%s is found", key).isEqualTo(entry.isLive());
      if (entry.isLive()) {
        verifyDocument(
            snapshot.getLeaves().get(address.leafIndex()), address.document(), key, entry);
        List<String> words = entry.listTitleWords();
        for (int position = 0; position < words.size(); position++) {
          expectedTokens.add(key + words.get(position) + "@" + position);
        }
        liveCount++;
        titleCount += words.isEmpty() ? 0 : 1;
      }
    }
    Set<String> tokens = new TreeSet<>();
    long liveBitCount = 0;
    for (Leaf leaf : snapshot.getLeaves()) {
      collectTitleTokens(leaf, tokens);
      for (int word = 0; word * 64 < leaf.getMaxDocument(); word++) {
        liveBitCount += Long.bitCount(leaf.getLiveDocuments().getWord(word));
      }
    }
    assertThat(tokens).isEqualTo(expectedTokens);
    assertThat(liveBitCount).isEqualTo(liveCount);
    assertThat(snapshot.getLiveDocumentCount()).isEqualTo(liveCount);
    assertThat(snapshot.getFieldStatistics("title"))
        .isEqualTo(new FieldStatistics(titleCount, expectedTokens.size()));
    entries.keySet().stream()
        .map(key -> key.partition)
        .distinct()
        .forEach(partition -> verifyPartitionTotals(snapshot, partition));
  }

  private void verifyPartitionTotals(EngineSnapshot snapshot, PartitionId partition) {
    IntSummaryStatistics lengths =
        entries.entrySet().stream()
            .filter(
                entry -> entry.getKey().partition.equals(partition) && entry.getValue().isLive())
            .mapToInt(entry -> entry.getValue().listTitleWords().size())
            .filter(length -> length > 0)
            .summaryStatistics();
    assertThat(snapshot.findFieldStatistics("title", partition::equals))
        .isEqualTo(new FieldStatistics(lengths.getCount(), lengths.getSum()));
  }

  private static void verifyDocument(
      Leaf leaf, int document, PartitionedId key, ExpectedState entry) {
    assertThat(new String(leaf.getSource(document), UTF_8)).isEqualTo(toJson(entry.members));
    assertThat(leaf.getId(document)).isEqualTo(key.id);
    assertThat(leaf.getTieKey(document)).isEqualTo(DocumentIds.computeHash(key.id));
    assertThat(leaf.getPartitions()).contains(key.partition);
    assertThat(leaf.getVersion(document)).isEqualTo(entry.version);
    assertThat(leaf.getSequenceNumber(document)).isEqualTo(entry.seqNo);
    if (entry.members.containsKey("title")) {
      assertThat(leaf.getFieldLengths("title").get(document))
          .isEqualTo(entry.listTitleWords().size());
    }
    for (String field : List.of("price", "stock", "sizes")) {
      long[] expected = encodeValues(field, entry.members.getOrDefault(field, "[]"));
      NumericColumn column = leaf.getColumn(field);
      assertThat(column == null ? new long[0] : column.getValues(document)).isEqualTo(expected);
      if (column != null && expected.length == 0) {
        assertThat(column.isDense()).isFalse();
      }
      for (long value : expected) {
        int block = document / NumericColumn.BLOCK_SIZE;
        assertThat(value).isBetween(column.getBlockMinimum(block), column.getBlockMaximum(block));
      }
    }
  }

  private static long[] encodeValues(String field, String json) {
    return Arrays.stream(json.split("[\\[\\],\"]", -1))
        .filter(text -> !text.isEmpty() && !text.equals("null"))
        .mapToLong(EngineHarness.SCHEMA.mapping().findField(field)::encodeValue)
        .sorted()
        .toArray();
  }

  private static void collectTitleTokens(Leaf leaf, Set<String> tokens) {
    FieldTerms terms = leaf.getTerms("title");
    if (terms == null) {
      return;
    }
    TermIterator iterator = terms.openIterator();
    DocumentBits live = leaf.getLiveDocuments();
    String previousWord = "";
    for (BytesRef term = iterator.nextTerm(); term != null; term = iterator.nextTerm()) {
      String word = term.utf8ToString();
      assertThat(word).isGreaterThan(previousWord);
      previousWord = word;
      PositionLists.readPositions(iterator.openPostings())
          .forEach(
              (document, positions) -> {
                assertThat(document).isLessThan(leaf.getMaxDocument());
                for (int i = 0; live.get(document) && i < positions.size(); i++) {
                  PartitionedId key =
                      new PartitionedId(leaf.getPartition(document), leaf.getId(document));
                  assertThat(tokens.add(key + word + "@" + positions.get(i))).isTrue();
                }
              });
    }
  }
}
