package com.kavra.search.engine.search.postings;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PhraseFrequencyTest {
  private static final Similarity FREQUENCY_AS_SCORE =
      new Similarity() {
        @Override
        public SimScorer scorer(float boost, CollectionStatistics field, TermStatistics... terms) {
          return new SimScorer() {
            @Override
            public float score(float frequency, long norm) {
              return frequency;
            }
          };
        }
      };

  /** With a slop and a repeated term, only the matches are equal, not the frequencies. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void frequencyEqualsLucene(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<List<String>> texts = Stream.generate(() -> generateWords(random, 25)).limit(200).toList();
    try (IndexWriter writer =
        new IndexWriter(
            new ByteBuffersDirectory(), new IndexWriterConfig(new WhitespaceAnalyzer()))) {
      for (List<String> text : texts) {
        writer.addDocument(List.of(new TextField("text", String.join(" ", text), Field.Store.NO)));
      }
      try (DirectoryReader reader = DirectoryReader.open(writer)) {
        IndexSearcher searcher = new IndexSearcher(reader);
        searcher.setSimilarity(FREQUENCY_AS_SCORE);
        for (int round = 0; round < 200; round++) {
          List<String> phrase = generateWords(random, 5);
          int slop = random.nextInt(4);
          float[] expected = new float[texts.size()];
          for (ScoreDoc hit :
              searcher.search(
                      new PhraseQuery(slop, "text", phrase.toArray(String[]::new)), texts.size())
                  .scoreDocs) {
            expected[hit.doc] = hit.score;
          }
          boolean comparesFrequency = slop == 0 || Set.copyOf(phrase).size() == phrase.size();
          for (int i = 0; i < texts.size(); i++) {
            float actual = computeFrequency(texts.get(i), phrase, slop);
            assertThat(comparesFrequency ? actual : Math.signum(actual))
                .as("%s~%s in %s", phrase, slop, texts.get(i))
                .isEqualTo(comparesFrequency ? expected[i] : Math.signum(expected[i]));
          }
        }
      }
    }
  }

  private static List<String> generateWords(SplittableRandom random, int countLimit) {
    return random
        .ints(random.nextInt(2, countLimit), 'a', 'f')
        .mapToObj(Character::toString)
        .toList();
  }

  private static float computeFrequency(List<String> text, List<String> phrase, int slop) {
    PhraseOccurrences occurrences =
        new PhraseOccurrences(
            IntStream.range(0, phrase.size())
                .mapToObj(i -> new PhraseSlot(i, List.of(phrase.get(i))))
                .toList(),
            slop);
    for (int slot = 0; slot < phrase.size(); slot++) {
      String term = phrase.get(slot);
      IntStream.range(0, text.size())
          .filter(i -> text.get(i).equals(term))
          .forEach(occurrences.clearPositions(slot)::add);
    }
    return occurrences.computeFrequency(null);
  }
}
