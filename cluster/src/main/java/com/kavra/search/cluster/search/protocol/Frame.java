package com.kavra.search.cluster.search.protocol;

import com.kavra.search.model.codec.BinaryWriter;
import com.kavra.search.model.codec.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bodies of several reads of one index, which share a sub-request: its message, barrier,
 * snapshots and cover. Needs feature version 6. Thread-safe. See journal/frames.md.
 *
 * <p>The request ids that follow that of the frame name its items in follow-ups, probes and
 * releases.
 *
 * @param encodingCache lets the sender encode the items once for all peers; never serialized
 */
public record Frame<Q>(List<Item<Q>> items, @Nullable EncodingCache encodingCache) {
  /** A coordinator draws only multiples of this number as request ids. A power of two. */
  public static final int REQUEST_ID_STRIDE = 64;

  public static final int MAX_ITEM_COUNT = REQUEST_ID_STRIDE - 1;

  private static final int EXPECTED_ITEM_BYTES = 256;

  /** Holds the encoded items of one frame. */
  public static final class EncodingCache {
    private volatile @Nullable BinaryWriter encodedItems;
  }

  /**
   * One read of a frame.
   *
   * @param searchId see {@link ReadRequest#searchId}
   * @param shape the value that the read's handler would compute from the complete request
   */
  public record Item<Q>(long searchId, int shape, Q body) {}

  public Frame {
    if (items.isEmpty() || items.size() > MAX_ITEM_COUNT) {
      throw new IllegalArgumentException(
          "a frame must have 1 to %d items, got %d".formatted(MAX_ITEM_COUNT, items.size()));
    }
  }

  /** Creates a frame for sending. */
  public Frame(List<Item<Q>> items) {
    this(items, new EncodingCache());
  }

  /**
   * Returns the request id of the item at {@code itemIndex} in the frame {@code frameRequestId}.
   */
  public static long computeItemRequestId(long frameRequestId, int itemIndex) {
    return frameRequestId + 1 + itemIndex;
  }

  /** Returns the index of the item that {@code requestId} names, or -1 if it names a frame. */
  public static int computeItemIndex(long requestId) {
    return (int) (requestId & MAX_ITEM_COUNT) - 1;
  }

  /** Returns the request id of the frame that has the item {@code itemRequestId}. */
  public static long computeFrameRequestId(long itemRequestId) {
    return itemRequestId & -REQUEST_ID_STRIDE;
  }

  static <Q> Codec<Frame<Q>> createCodec(Codec<Q> bodyCodec) {
    return Codec.of(
        (writer, frame) -> {
          BinaryWriter encoded = frame.encodeItems(bodyCodec);
          writer.writeRawBytes(encoded.getBuffer(), 0, encoded.getSize());
        },
        reader ->
            new Frame<>(
                reader.readList(
                    input -> new Item<>(input.readLong(), input.readInt(), bodyCodec.read(input))),
                /* encodingCache= */ null));
  }

  private BinaryWriter encodeItems(Codec<Q> bodyCodec) {
    EncodingCache cache = encodingCache == null ? new EncodingCache() : encodingCache;
    BinaryWriter encoded = cache.encodedItems;
    if (encoded == null) {
      encoded =
          new BinaryWriter(EXPECTED_ITEM_BYTES * items.size())
              .writeList(
                  items,
                  (writer, item) ->
                      bodyCodec.write(
                          writer.writeLong(item.searchId).writeInt(item.shape), item.body));
      cache.encodedItems = encoded;
    }
    return encoded;
  }
}
