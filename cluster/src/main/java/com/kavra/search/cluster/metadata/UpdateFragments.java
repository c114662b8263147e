package com.kavra.search.cluster.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.kavra.search.model.cluster.MapUpdate;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.replication.ReplicatedGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Splits a {@link MapUpdate} that is too large for one entry of the metadata log, and joins it when
 * the entries are applied. The update takes effect with its last fragment. Not thread-safe.
 */
public final class UpdateFragments {
  private static final int MAX_ENTRY_BYTES = ReplicatedGroup.MAX_COMMAND_BYTES / 4;
  private static final Codec<Fragment> CODEC = Codec.ofRecord(Fragment.class);

  /** The first byte of a whole update is part of its length, and so never 0. */
  private static final int FRAGMENT_MARKER = 0;

  private final List<Fragment> fragments;

  /**
   * @param updateHash of the whole update, since two controllers' fragments can alternate
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Fragment(long updateHash, int index, int count, byte[] bytes) {}

  /** Continues after {@code appliedFragments}, which are from {@link #getAppliedFragments}. */
  UpdateFragments(List<Fragment> appliedFragments) {
    fragments = new ArrayList<>(appliedFragments);
  }

  /** Appends {@code update} to the log of {@code group}, and returns whether it was applied. */
  public static CompletableFuture<Boolean> appendUpdate(
      ReplicatedGroup<Boolean> group, MapUpdate update) {
    CompletableFuture<Boolean> wasApplied = completedFuture(false);
    for (byte[] entry : encodeEntries(update)) {
      wasApplied = wasApplied.thenCompose(_ -> group.append(entry));
    }
    return wasApplied;
  }

  static List<byte[]> encodeEntries(MapUpdate update) {
    byte[] bytes = MapUpdate.CODEC.encode(update);
    if (bytes.length <= MAX_ENTRY_BYTES) {
      return List.of(bytes);
    }
    long hash = Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
    int count = Math.ceilDiv(bytes.length, MAX_ENTRY_BYTES);
    List<byte[]> entries = new ArrayList<>();
    for (int offset = 0; offset < bytes.length; offset += MAX_ENTRY_BYTES) {
      byte[] part =
          Arrays.copyOfRange(bytes, offset, Math.min(bytes.length, offset + MAX_ENTRY_BYTES));
      BinaryWriter writer = new BinaryWriter().writeByte(FRAGMENT_MARKER);
      CODEC.write(writer, new Fragment(hash, entries.size(), count, part));
      entries.add(writer.toByteArray());
    }
    return entries;
  }

  /** Returns the update that {@code entry} holds or completes, if any. */
  @Nullable MapUpdate decodeEntry(byte[] entry) {
    BinaryReader reader = new BinaryReader(entry);
    if (reader.readByte() != FRAGMENT_MARKER) {
      fragments.clear();
      return MapUpdate.CODEC.decode(entry);
    }
    Fragment fragment = CODEC.read(reader);
    if (fragment.index() == 0) {
      fragments.clear();
    } else if (fragment.index() != fragments.size()
        || fragment.updateHash() != fragments.getFirst().updateHash()) {
      return null;
    }
    fragments.add(fragment);
    if (fragments.size() < fragment.count()) {
      return null;
    }
    byte[] bytes = Bytes.concat(fragments.stream().map(Fragment::bytes).toArray(byte[][]::new));
    fragments.clear();
    return MapUpdate.CODEC.decode(bytes);
  }

  /** Returns the fragments of an incomplete update, which a checkpoint must store. */
  List<Fragment> getAppliedFragments() {
    return List.copyOf(fragments);
  }
}
