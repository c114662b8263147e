package com.kavra.search.acceptance.golden;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.postings.SegmentPostings;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceBudget;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceFormat;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceIndex;
import com.kavra.search.engine.postings.cooccurrence.CooccurrenceWriter;
import com.kavra.search.engine.postings.cooccurrence.FieldCooccurrences;
import com.kavra.search.engine.postings.cooccurrence.PositionSet;
import com.kavra.search.engine.postings.cooccurrence.SegmentCooccurrences;
import com.kavra.search.engine.postings.cooccurrence.TermIntersection;
import com.kavra.search.model.FeatureVersion;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.BytesRef;

/**
 * Writes and decodes a co-occurrence file. Its checksums have a random seed, so two files of the
 * same documents have equal lengths and content, but different bytes.
 */
final class GoldenCooccurrences {
  private static final int DOCUMENT_COUNT = 16_384;
  private static final int TOPIC_ORDINAL = 1;
  private static final int TOPIC_COUNT = 200;

  /** Each is a word in the titles of the documents whose number it divides. */
  private static final List<Integer> DIVISORS =
      List.of(1, 2, 3, 7, 9, 11, 20, 23, 61, 127, 251, 509);

  private GoldenCooccurrences() {}

  static byte[] writeFile(CooccurrenceFormat format, Path directory) throws IOException {
    try (GoldenEngine engine =
        new GoldenEngine(
            directory,
            GoldenIndex.createDefinition(
                    "{}",
                    "{\"properties\":{\"title\":{\"type\":\"text\"},\"topic\":{\"type\":\"keyword\"}}}")
                .schema()
                .withFeatureVersion(FeatureVersion.V4),
            DOCUMENT_COUNT)) {
      engine.indexDocuments(DOCUMENT_COUNT, GoldenCooccurrences::createSource);
      // A merge would first order the documents by topic, which is no part of the format.
      Path checkpoint = engine.writeCheckpoint("checkpoint");
      try (FSDirectory files = new NIOFSDirectory(checkpoint);
          SegmentPostings postings = SegmentPostings.open(files, "0", new DamageRecorder())) {
        CooccurrenceWriter.writeFiles(
            files,
            "0",
            postings,
            SegmentCooccurrences.createEmpty(),
            new CooccurrenceBudget(format, 1 << 30, 1 << 30, /* mainFieldOrdinal= */ 0),
            StepRunner.createSerial(() -> {}));
      }
      return Files.readAllBytes(checkpoint.resolve("0." + getExtension(format)));
    }
  }

  /**
   * Returns the length of {@code content}, the number and the runs of each term, and a hash of each
   * pair's documents.
   */
  static Map<String, String> decodeFile(CooccurrenceFormat format, byte[] content, Path directory)
      throws IOException {
    Path file =
        Files.write(
            Files.createTempDirectory(directory, "").resolve("0." + getExtension(format)), content);
    Map<String, String> values = new TreeMap<>(Map.of("length", Integer.toString(content.length)));
    try (FSDirectory files = new NIOFSDirectory(file.getParent());
        Arena arena = Arena.ofConfined()) {
      FieldCooccurrences field =
          SegmentCooccurrences.open(
                  files,
                  "0",
                  List.of(getExtension(format)),
                  DOCUMENT_COUNT,
                  arena,
                  new DamageRecorder())
              .findField(/* fieldOrdinal= */ 0);
      for (int lead : DIVISORS) {
        values.put(
            "term " + lead, describeTerm(field, field.findTermNumber(Integer.toString(lead))));
        if (format == CooccurrenceFormat.PARTS) {
          values.put(
              "extension " + lead,
              describeExtension(field, field.findTermNumber(Integer.toString(lead))));
        }
      }
    }
    return values;
  }

  private static String getExtension(CooccurrenceFormat format) {
    return format == CooccurrenceFormat.PARTS ? "cooccurrences0" : "cooccurrences";
  }

  /** Returns a hash of the sets of keyword values, repeats and adjacent terms. */
  private static String describeExtension(FieldCooccurrences field, int number) {
    CooccurrenceIndex index = field.findIndex(number);
    if (index == null) {
      return "no index";
    }
    List<PositionSet> sets = new ArrayList<>();
    for (int topic = 0; topic < TOPIC_COUNT; topic++) {
      sets.add(index.openKeywordPositions(TOPIC_ORDINAL, new BytesRef(Integer.toString(topic))));
    }
    for (int otherNumber = 0; otherNumber < number; otherNumber++) {
      sets.add(index.openRepeatPositions(otherNumber));
      sets.add(index.openAdjacentPositions(otherNumber, /* followsLead= */ true));
      sets.add(index.openAdjacentPositions(otherNumber, /* followsLead= */ false));
    }
    sets.removeIf(Objects::isNull);
    Hasher hasher = Hashing.murmur3_32_fixed().newHasher();
    for (PositionSet set : sets) {
      long[] words = new long[Math.ceilDiv(index.getSize(), Long.SIZE)];
      set.fillWords(0, index.getSize(), words);
      Arrays.stream(words).forEach(hasher::putLong);
    }
    return sets.size() + " sets: " + hasher.hash();
  }

  private static String describeTerm(FieldCooccurrences field, int number) {
    StringBuilder description = new StringBuilder("number " + number);
    CooccurrenceIndex index = field.findIndex(number);
    if (index != null) {
      description.append(", classes ").append(Arrays.toString(index.readRuns().scoreClasses()));
      description.append(", starts ").append(Arrays.toString(index.readRuns().starts()));
      for (int otherNumber = 0; otherNumber < number; otherNumber++) {
        int[] documents =
            new TermIntersection(index, new int[] {otherNumber})
                .listDocuments(Scratch.acquireForThread());
        description.append(
            ", %d with number %d: %s"
                .formatted(
                    documents.length,
                    otherNumber,
                    Hashing.murmur3_32_fixed().hashString(Arrays.toString(documents), UTF_8)));
      }
    }
    return description.toString();
  }

  /** A word occurs twice if its square divides the number too. */
  private static String createSource(int number) {
    return DIVISORS.stream()
        .filter(divisor -> number % divisor == 0)
        .map(divisor -> (divisor + " ").repeat(number % (divisor * divisor) == 0 ? 2 : 1))
        .collect(
            Collectors.joining(
                "", "{\"title\":\"", "\",\"topic\":%d}".formatted(number % TOPIC_COUNT)));
  }
}
