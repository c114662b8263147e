package com.kavra.search.acceptance.golden;

import com.kavra.search.engine.batch.Scratch;
import com.kavra.search.engine.column.ElementStarts;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.StoredColumnsFile;
import com.kavra.search.engine.element.ElementTermsFile;
import com.kavra.search.engine.io.DamageRecorder;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.set.DocumentSet;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.IndexSchema;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.util.BytesRef;

/** Writes and decodes the files of nested fields. Their checksums have a random seed. */
final class GoldenStoredColumns {
  private static final IndexSchema SCHEMA =
      GoldenIndex.createDefinition(
              "{}",
              """
              {"properties": {"v": {"type": "nested", "properties": {"name": {"type": "text"}, "size": {"type": "long"}}}}}""")
          .schema()
          .withFeatureVersion(FeatureVersion.V6);

  private GoldenStoredColumns() {}

  /** Returns the checkpoint of one segment. */
  static Path writeCheckpoint(Path directory) throws IOException {
    try (GoldenEngine engine = new GoldenEngine(directory, SCHEMA)) {
      engine.indexDocuments(
          GoldenEngine.CHUNK_DOCUMENT_COUNT,
          id ->
              IntStream.range(0, id * 7 % 48)
                  .mapToObj(
                      element ->
                          "{\"name\":\"%spine\",\"size\":%s}"
                              .formatted(
                                  "oak ".repeat(element % 4),
                                  IntStream.range(0, element % 3)
                                      .mapToObj(index -> id * 1000 - element + index)
                                      .toList()))
                  .collect(Collectors.joining(",", "{\"v\":[", "]}")));
      return engine.writeCheckpoint("checkpoint");
    }
  }

  /** Returns the sizes of each document's elements. */
  static Map<String, String> decodeColumns(byte[] content, Path directory) throws IOException {
    String fileName = "0." + StoredColumnsFile.EXTENSION;
    Map<String, String> values = new TreeMap<>();
    try (FSDirectory files = createDirectory(directory, fileName, content);
        Arena arena = Arena.ofConfined()) {
      StoredColumnsFile file = StoredColumnsFile.open(files, fileName, arena, new DamageRecorder());
      ElementStarts starts =
          file.findLevel(SCHEMA.mapping().getLevels().findCountField("v").ordinal());
      NumericColumn sizes = file.findElementValues(SCHEMA.mapping().findField("v.size").ordinal());
      for (int document = 0; document < starts.getDocumentCount(); document++) {
        values.put(
            "document " + document,
            IntStream.range(starts.getStart(document), starts.getStart(document + 1))
                .mapToObj(element -> Arrays.toString(sizes.getValues(element)))
                .collect(Collectors.joining()));
      }
    }
    return values;
  }

  /** Returns the elements and frequencies of both terms. */
  static Map<String, String> decodeTerms(byte[] content, Path directory) throws IOException {
    Map<String, String> values = new TreeMap<>();
    try (FSDirectory files =
            createDirectory(directory, "0." + ElementTermsFile.EXTENSION, content);
        Arena arena = Arena.ofConfined()) {
      ElementTermsFile file = ElementTermsFile.open(files, "0", arena, new DamageRecorder());
      for (String term : new String[] {"oak", "pine"}) {
        TermPostings postings =
            file.findPostings(SCHEMA.mapping().findField("v.name").ordinal(), new BytesRef(term));
        values.put(term, describeSet(postings.getDocuments()));
        values.put(term + " repeating", describeSet(postings.getRepeatingDocuments()));
        values.put(
            term + " frequencies",
            postings.getMaxFrequency()
                + " "
                + postings.getLaterStarts().get(postings.getRepeatingCount()));
      }
    }
    return values;
  }

  private static String describeSet(DocumentSet set) {
    int[] elements = IntStream.range(0, 64).toArray();
    int[] flags = new int[Scratch.BATCH_SIZE];
    set.flagMembers(elements, elements.length, flags, Scratch.acquireForThread());
    return set.getSize()
        + " from "
        + Arrays.toString(IntStream.of(elements).filter(element -> flags[element] != 0).toArray());
  }

  private static FSDirectory createDirectory(Path parent, String fileName, byte[] content)
      throws IOException {
    Path file = Files.write(Files.createTempDirectory(parent, "").resolve(fileName), content);
    return new NIOFSDirectory(file.getParent());
  }
}
