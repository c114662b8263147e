package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.VersionedArray.ABSENT;

import com.kavra.search.engine.column.StoredColumnsFile.Kind;
import com.kavra.search.engine.column.StoredColumnsFile.Part;
import com.kavra.search.engine.postings.file.CheckedOutput;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.NestedLevels;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link StoredColumnsFile}, one column at a time. It reads a column twice, first for its
 * bounds. A document that changes meanwhile may get wrong values, which {@link ColumnMerger} then
 * overrides. Used once, by one thread.
 */
public final class StoredColumnsWriter {
  /** A column stays on the heap if one of this many documents needs an override for its value. */
  private static final int INVERSE_MAX_UPDATED_SHARE = 4;

  /**
   * A dense column of longer lists stays on the heap, where the column limit bounds what a widening
   * or a value index copies.
   */
  private static final int MAX_MEAN_LIST_LENGTH = 8;

  /** Leaves room for the arithmetic of ints. */
  private static final int MAX_VALUE_COUNT = 1 << 30;

  private static final int DOCUMENTS_PER_CANCELLATION_CHECK = 64;

  private final MergeInputs inputs;
  private final Mapping mapping;
  private final Directory directory;
  private final String fileName;
  private final Runnable cancellationCheck;
  private final int minDenseCount;
  private final List<Part> parts = new ArrayList<>();
  private @Nullable CheckedOutput output;
  private int stepCount;

  /** A nested level whose columns are stored by element. */
  private record Level(int ordinal, ElementStarts starts) {}

  private StoredColumnsWriter(
      MergeInputs inputs,
      Mapping mapping,
      Directory directory,
      String fileName,
      Runnable cancellationCheck) {
    this.inputs = inputs;
    this.mapping = mapping;
    this.directory = directory;
    this.fileName = fileName;
    this.cancellationCheck = cancellationCheck;
    minDenseCount = Math.ceilDiv(inputs.output().liveDocumentLimit(), ColumnMerger.SPARSE_DIVISOR);
  }

  /** Creates {@code fileName} and returns true, unless it would be empty. */
  public static boolean writeFile(
      MergeInputs inputs,
      Mapping mapping,
      Directory directory,
      String fileName,
      Runnable cancellationCheck)
      throws IOException {
    StoredColumnsWriter writer =
        new StoredColumnsWriter(inputs, mapping, directory, fileName, cancellationCheck);
    try {
      writer.writeLevels();
      if (writer.output != null) {
        writer.output.writeTrailer(writer.parts, Part::writeTo);
        writer.output.finishFile();
      }
      return writer.output != null;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } finally {
      IOUtils.close(writer.output);
    }
  }

  private void writeLevels() throws IOException {
    NestedLevels levels = mapping.getLevels();
    Map<String, List<FieldMapping>> fieldsByLevel = new LinkedHashMap<>();
    for (FieldMapping field : mapping.getFields()) {
      // A level may have only keywords, and so no column.
      List<FieldMapping> fields =
          fieldsByLevel.computeIfAbsent(levels.getLevel(field), _ -> new ArrayList<>());
      if (inputs.leaves().stream().anyMatch(leaf -> leaf.getColumn(field.ordinal()) != null)) {
        fields.add(field);
      }
    }
    for (Map.Entry<String, List<FieldMapping>> entry : fieldsByLevel.entrySet()) {
      FieldMapping countField = levels.findCountField(entry.getKey());
      Level level = countField == null ? null : writeLevel(countField);
      for (FieldMapping field : entry.getValue()) {
        writeColumn(field.ordinal(), level);
      }
    }
  }

  /** Returns null if so few documents have an element that their starts would waste the heap. */
  private @Nullable Level writeLevel(FieldMapping countField) throws IOException {
    MergeInputs.Field field = inputs.openField(countField.ordinal());
    if (field.listColumns().isEmpty()) {
      return null;
    }
    boolean isNested = mapping.getLevels().isInNestedLevel(countField);
    int[] counts = new int[inputs.output().documentCount()];
    boolean _ =
        field.visitCandidates(
            (source, oldDocument, document) -> {
              countStep();
              counts[document] = sumCounts(source.findValues(oldDocument), isNested);
              return true;
            });
    if (Arrays.stream(counts).filter(count -> count > 0).count() < Math.max(1, minDenseCount)
        || Arrays.stream(counts).asLongStream().sum() > MAX_VALUE_COUNT) {
      return null;
    }

    StoredValues.Writer writer =
        new StoredValues.Writer(
            0,
            Arrays.stream(counts).max().orElseThrow(),
            /* hasBlockBounds= */ false,
            obtainOutput());
    long[] value = new long[1];
    for (int document = 0; document < counts.length; document++) {
      value[0] = counts[document];
      writer.addEntry(document, value, 1, /* isList= */ false);
    }
    int ordinal = countField.ordinal();
    parts.add(new Part(Kind.LEVEL, ordinal, ordinal, writer.finishColumn(counts.length)));
    return new Level(ordinal, new ElementStarts(counts.length, document -> counts[document]));
  }

  private static int sumCounts(@Nullable UpdatedValues values, boolean isNested) {
    if (values instanceof UpdatedValues.Multiple multiple && isNested) {
      int[] sum = {0};
      ElementValues.visitElements(
          multiple.values().clone(), (_, counts, _) -> sum[0] += (int) counts[0]);
      return sum[0];
    }
    return switch (values) {
      case UpdatedValues.Multiple multiple -> (int) multiple.values()[0];
      case UpdatedValues.Single single -> (int) single.value();
      case null, default -> 0;
    };
  }

  private void writeColumn(int ordinal, @Nullable Level level) throws IOException {
    MergeInputs.Field field = inputs.openField(ordinal);
    Survey survey = new Survey(level);
    if (field.hasKeywords() || !field.visitCandidates(survey) || !survey.isWorthStoring()) {
      return;
    }

    // An update by document would not widen stored bounds. Updates of elements have their own.
    StoredValues.Writer writer =
        new StoredValues.Writer(
            survey.minimum, survey.maximum, /* hasBlockBounds= */ level != null, obtainOutput());
    for (int document = survey.documents.nextSetBit(0);
        document >= 0;
        document = survey.documents.nextSetBit(document + 1)) {
      countStep();
      switch (field.findValues(document)) {
        case UpdatedValues.Multiple multiple when level != null ->
            addElements(multiple.values(), level.starts.getStart(document), writer);
        case UpdatedValues.Multiple(long[] values, boolean _) ->
            writer.addEntry(document, values, values.length, /* isList= */ true);
        case UpdatedValues.Single single when level == null ->
            writer.addEntry(document, new long[] {single.value()}, 1, /* isList= */ false);
        case null, default -> {}
      }
    }
    parts.add(
        level == null
            ? new Part(
                Kind.COLUMN_BY_DOCUMENT,
                ordinal,
                /* levelOrdinal= */ 0,
                writer.finishColumn(inputs.output().liveDocumentLimit()))
            : new Part(
                Kind.COLUMN_BY_ELEMENT,
                ordinal,
                level.ordinal,
                writer.finishColumn(level.starts.getElementCount())));
  }

  private static void addElements(long[] words, int firstElement, StoredValues.Writer writer) {
    ElementValues.visitElements(
        words.clone(),
        (element, values, valueCount) -> {
          try {
            boolean isList = valueCount > 1 || values[0] == ABSENT;
            writer.addEntry(firstElement + element, values, valueCount, isList);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private CheckedOutput obtainOutput() throws IOException {
    if (output == null) {
      output = new CheckedOutput(directory, fileName, StoredColumnsFile.FORMAT);
    }
    return output;
  }

  private void countStep() {
    if (++stepCount % DOCUMENTS_PER_CANCELLATION_CHECK == 0) {
      cancellationCheck.run();
    }
  }

  /** The first pass over a column. It stops at one that belongs on the heap. */
  private final class Survey implements MergeInputs.CandidateVisitor, ElementValues.ValueVisitor {
    private final @Nullable Level level;

    /** The documents that get an entry. An updated flat value needs its literal format. */
    private final BitSet documents = new BitSet();

    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;
    private long valueCount;
    private int flatCount;
    private int listCount;
    private int updatedFlatCount;
    private int lastElement;

    Survey(@Nullable Level level) {
      this.level = level;
    }

    @Override
    public boolean visitCandidate(MergeInputs.Source source, int oldDocument, int document) {
      countStep();
      return switch (source.findValues(oldDocument)) {
        case UpdatedValues.Single single -> addFlatValue(document, single);
        case UpdatedValues.Multiple multiple -> addList(document, multiple.values());
        case null, default -> true;
      };
    }

    private boolean addFlatValue(int document, UpdatedValues.Single single) {
      if (single.literalFormat() == MutableColumn.UNCHANGED) {
        documents.set(document);
        visitValue(0, single.value());
      } else {
        updatedFlatCount++;
      }
      return level == null && ++flatCount < minDenseCount;
    }

    private boolean addList(int document, long[] values) {
      documents.set(document);
      if (level == null) {
        for (long value : values) {
          visitValue(0, value);
        }
      } else {
        ElementValues.visitValues(values, this);
      }
      return valueCount <= MAX_VALUE_COUNT
          && (level == null
              ? ++listCount < minDenseCount || valueCount <= (long) MAX_MEAN_LIST_LENGTH * listCount
              : lastElement < level.starts.countElements(document));
    }

    @Override
    public void visitValue(int element, long value) {
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
      valueCount++;
      lastElement = element;
    }

    boolean isWorthStoring() {
      return valueCount > 0
          && (long) updatedFlatCount * INVERSE_MAX_UPDATED_SHARE
              < (long) documents.cardinality() + updatedFlatCount;
    }
  }
}
