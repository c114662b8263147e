package com.kavra.search.model.search;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.NodeId;
import com.kavra.search.model.codec.Codec;
import com.kavra.search.model.codec.JsonCursor;
import com.kavra.search.model.mapping.TimeValues;
import java.time.Duration;

/**
 * The {@code pit} of a search.
 *
 * @param keepAliveMillis replaces the keep-alive of the point in time if it is longer
 */
public record PointInTimeReference(PointInTimeId id, long keepAliveMillis) {
  /** Limits both a keep-alive and the whole life of a point in time. */
  public static final Duration MAX_LIFETIME = Duration.ofDays(1);

  public static final Codec<PointInTimeReference> CODEC =
      Codec.of(
          (writer, reference) ->
              writer
                  .writeLong(reference.id.homeNode().value())
                  .writeLong(reference.id.key())
                  .writeVarLong(reference.keepAliveMillis),
          reader ->
              new PointInTimeReference(
                  new PointInTimeId(new NodeId(reader.readLong()), reader.readLong()),
                  reader.readVarLong()));

  /** Parses the value of {@code keep_alive}, or throws a 400. */
  public static long parseKeepAliveMillis(String text) {
    long keepAliveMillis = TimeValues.parse("keep_alive", text).toMillis();
    if (keepAliveMillis < 1 || keepAliveMillis > MAX_LIFETIME.toMillis()) {
      throw ErrorType.ILLEGAL_ARGUMENT.createException(
          "[keep_alive] must be from 1ms to %dh, got [%s]", MAX_LIFETIME.toHours(), text);
    }
    return keepAliveMillis;
  }

  static PointInTimeReference read(JsonCursor cursor) {
    PointInTimeId id = null;
    long keepAliveMillis = 0;
    for (String key = cursor.firstField(); key != null; key = cursor.nextField()) {
      switch (key) {
        case "id" -> id = PointInTimeId.parse(cursor.readString());
        case "keep_alive" -> keepAliveMillis = parseKeepAliveMillis(cursor.readString());
        default -> throw JsonCursor.rejectField("pit", key);
      }
    }
    return new PointInTimeReference(JsonCursor.require(id, "pit", "id"), keepAliveMillis);
  }
}
