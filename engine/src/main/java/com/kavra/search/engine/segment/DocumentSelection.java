package com.kavra.search.engine.segment;

import com.kavra.search.engine.column.DocumentStatus;
import com.kavra.search.engine.column.LeafColumns;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.leaf.WorkingDirectory;
import com.kavra.search.engine.parallel.StepRunner;
import com.kavra.search.engine.permutation.DocumentOrder;
import com.kavra.search.engine.permutation.DocumentPermutation;
import com.kavra.search.engine.permutation.InputRanges;
import com.kavra.search.model.FeatureVersion;
import com.kavra.search.model.mapping.Mapping;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/**
 * The documents of some leaves that go into new segments, and their numbers there. In each segment
 * the live documents come first, then the tombstones.
 */
public final class DocumentSelection {
  /** The output index of a partition that is not selected. */
  public static final int NO_OUTPUT = -1;

  /** The first {@code documentCount} documents of a leaf. */
  public record Input(LeafContent content, LeafColumns columns, int documentCount) {}

  /** Gives a document the index of its segment, or {@link #NO_OUTPUT}. */
  public interface OutputFunction {
    int getOutputIndex(int partitionOrdinal, int document);
  }

  /** The documents of one output, by their addresses in the {@link InputRanges}. */
  private record Candidates(
      IntArrayList liveDocuments, IntArrayList tombstones, IntSet partitionOrdinals) {
    Candidates() {
      this(new IntArrayList(), new IntArrayList(), new IntOpenHashSet());
    }

    int getCount() {
      return liveDocuments.size() + tombstones.size();
    }
  }

  private final List<Input> inputs;
  private final DocumentPermutation permutation;
  private final List<SelectedSegment> segments;

  /**
   * Selects documents and tombstones as of {@code version}.
   *
   * @param outputFunction returns indexes below {@code outputCount}
   */
  public DocumentSelection(
      List<Input> inputs,
      long version,
      int outputCount,
      OutputFunction outputFunction,
      DocumentOrder order) {
    this.inputs = List.copyOf(inputs);
    List<Candidates> outputs = Stream.generate(Candidates::new).limit(outputCount).toList();
    int[] inputSizes = inputs.stream().mapToInt(Input::documentCount).toArray();
    InputRanges ranges = new InputRanges(inputSizes);
    for (int index = 0; index < inputs.size(); index++) {
      collectCandidates(
          inputs.get(index), ranges.getStart(index), version, outputFunction, outputs);
    }
    for (Candidates output : outputs) {
      order.sortAddresses(output.liveDocuments.elements(), output.liveDocuments.size(), ranges);
    }
    DocumentPermutation numbers = createPermutation(inputSizes, ranges, outputs);
    permutation = numbers;
    segments =
        IntStream.range(0, outputCount)
            .mapToObj(
                index ->
                    new SelectedSegment(
                        inputs,
                        numbers,
                        numbers.getOutputs().get(index),
                        outputs.get(index).partitionOrdinals,
                        /* isClustered= */ !order.equals(DocumentOrder.CONCATENATED)))
            .toList();
  }

  private DocumentSelection(Input input, DocumentPermutation permutation, Segment segment) {
    this.inputs = List.of(input);
    this.permutation = permutation;
    this.segments =
        List.of(
            new SelectedSegment(
                inputs,
                permutation,
                permutation.getOutputs().getFirst(),
                segment.getMetadata().partitions().getOrdinals(),
                segment.isClustered()));
  }

  /** Selects every document of {@code segment} under its own number, dead ones included. */
  public static DocumentSelection selectAll(Segment segment, LeafColumns columns) {
    int documentCount = segment.getDocumentCount();
    DocumentPermutation.Builder builder =
        new DocumentPermutation.Builder(new int[] {documentCount}, documentCount);
    for (int document = 0; document < documentCount; document++) {
      builder.addDocument(/* inputIndex= */ 0, document);
    }
    builder.finishOutput(segment.getLiveDocumentLimit(documentCount));
    return new DocumentSelection(
        new Input(segment, columns, documentCount), builder.build(), segment);
  }

  /**
   * From feature version 6, writes the columns that each segment keeps off the heap, as of {@code
   * version}. It must precede the segments and their other columns, and {@link
   * #releaseStoredColumns} must follow those, also if this throws.
   */
  public void storeColumns(
      WorkingDirectory directory,
      Mapping mapping,
      FeatureVersion featureVersion,
      long version,
      StepRunner runner)
      throws IOException {
    if (featureVersion.isAtLeast(FeatureVersion.V6)) {
      for (SelectedSegment segment : segments) {
        segment.storeColumns(directory, mapping, version, runner);
      }
    }
  }

  public void releaseStoredColumns(WorkingDirectory directory) throws IOException {
    IOUtils.applyToAll(segments, segment -> segment.releaseColumnsFile(directory));
  }

  public List<Input> getInputs() {
    return inputs;
  }

  public DocumentPermutation getPermutation() {
    return permutation;
  }

  /** Returns the documents of each output, which may be none. */
  public List<SelectedSegment> getSegments() {
    return segments;
  }

  private static void collectCandidates(
      Input input,
      int firstAddress,
      long version,
      OutputFunction outputFunction,
      List<Candidates> outputs) {
    for (int document = 0; document < input.documentCount; document++) {
      DocumentStatus status = input.columns.getStatus(document, version);
      if (status == DocumentStatus.DEAD) {
        continue;
      }
      int partitionOrdinal = input.content.getPartitionOrdinal(document);
      int outputIndex = outputFunction.getOutputIndex(partitionOrdinal, document);
      if (outputIndex != NO_OUTPUT) {
        Candidates output = outputs.get(outputIndex);
        (status == DocumentStatus.LIVE ? output.liveDocuments : output.tombstones)
            .add(firstAddress + document);
        output.partitionOrdinals.add(partitionOrdinal);
      }
    }
  }

  private static DocumentPermutation createPermutation(
      int[] inputSizes, InputRanges ranges, List<Candidates> outputs) {
    DocumentPermutation.Builder builder =
        new DocumentPermutation.Builder(
            inputSizes, outputs.stream().mapToInt(Candidates::getCount).sum());
    for (Candidates output : outputs) {
      for (IntArrayList addresses : List.of(output.liveDocuments, output.tombstones)) {
        for (int i = 0; i < addresses.size(); i++) {
          int inputIndex = ranges.findInputIndex(addresses.getInt(i));
          builder.addDocument(inputIndex, addresses.getInt(i) - ranges.getStart(inputIndex));
        }
      }
      builder.finishOutput(output.liveDocuments.size());
    }
    return builder.build();
  }
}
