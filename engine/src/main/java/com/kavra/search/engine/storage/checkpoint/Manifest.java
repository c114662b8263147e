package com.kavra.search.engine.storage.checkpoint;

import com.kavra.search.engine.io.FileFormat;
import com.kavra.search.engine.leaf.LeafContent.LeafFiles;
import com.kavra.search.engine.storage.state.PartitionCounters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.Directory;

/**
 * The table of contents of a checkpoint or an export.
 *
 * @param state the caller's own state, which the engine does not interpret
 */
public record Manifest(
    List<LeafEntry> leaves,
    List<PartitionCounters> partitions,
    long textChangeCount,
    byte[] state) {

  private static final FileFormat FORMAT = new FileFormat("KavraManifest", 1, 4);
  private static final String FILE_NAME = "manifest";

  /** The content files of one leaf, and the partitions that may have a document in it. */
  record LeafEntry(LeafFiles files, int[] partitionOrdinals) {}

  static Manifest read(Directory directory) throws IOException {
    return FORMAT.readVersioned(directory, FILE_NAME, Manifest::readFrom);
  }

  public Manifest withState(byte[] newState) {
    return new Manifest(leaves, partitions, textChangeCount, newState);
  }

  public void write(Directory directory) throws IOException {
    FORMAT.write(directory, FILE_NAME, this::writeTo);
  }

  private void writeTo(DataOutput output) throws IOException {
    output.writeVInt(leaves.size());
    for (LeafEntry leaf : leaves) {
      output.writeString(leaf.files.baseName());
      output.writeVInt(leaf.files.extensions().size());
      for (String extension : leaf.files.extensions()) {
        output.writeString(extension);
      }
      output.writeVInt(leaf.partitionOrdinals.length);
      for (int partitionOrdinal : leaf.partitionOrdinals) {
        output.writeVInt(partitionOrdinal);
      }
    }
    output.writeVInt(partitions.size());
    for (PartitionCounters partition : partitions) {
      partition.writeTo(output);
    }
    output.writeVLong(textChangeCount);
    output.writeVInt(state.length);
    output.writeBytes(state, state.length);
  }

  private static Manifest readFrom(DataInput input, int version) throws IOException {
    List<LeafEntry> leaves = new ArrayList<>();
    for (int remaining = input.readVInt(); remaining > 0; remaining--) {
      leaves.add(readLeaf(input));
    }
    List<PartitionCounters> partitions = new ArrayList<>();
    for (int remaining = input.readVInt(); remaining > 0; remaining--) {
      partitions.add(PartitionCounters.readFrom(input, version));
    }
    long textChangeCount = input.readVLong();
    byte[] state = new byte[input.readVInt()];
    input.readBytes(state, 0, state.length);
    return new Manifest(leaves, partitions, textChangeCount, state);
  }

  private static LeafEntry readLeaf(DataInput input) throws IOException {
    String baseName = input.readString();
    List<String> extensions = new ArrayList<>();
    for (int remaining = input.readVInt(); remaining > 0; remaining--) {
      extensions.add(input.readString());
    }
    int[] partitionOrdinals = new int[input.readVInt()];
    for (int i = 0; i < partitionOrdinals.length; i++) {
      partitionOrdinals[i] = input.readVInt();
    }
    return new LeafEntry(new LeafFiles(baseName, extensions), partitionOrdinals);
  }
}
