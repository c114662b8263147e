package com.kavra.search.acceptance.golden;

import static com.kavra.search.acceptance.golden.ProductClasses.callUnchecked;
import static com.kavra.search.acceptance.golden.ProductClasses.findClass;
import static com.kavra.search.acceptance.golden.ProductClasses.listConstants;
import static com.kavra.search.acceptance.golden.ProductClasses.readField;

import com.kavra.search.model.codec.Codec;
import com.kavra.search.transport.MessageType;
import com.kavra.search.transport.OneWayMessageType;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The encoding of one message, log entry or stored value. Its name never changes. */
record BinaryFormat(String name, Type valueType, Codec<Object> codec) {
  /**
   * Returns both directions of every message type, and the values that are stored or embedded as
   * bytes.
   */
  static List<BinaryFormat> listFormats() {
    List<BinaryFormat> formats = new ArrayList<>();
    for (Field field : listConstants(MessageType.class)) {
      var type = (MessageType<?, ?>) readField(field, null);
      formats.add(createFormat(type.name() + ".request", field, 0, type.requestCodec()));
      formats.add(createFormat(type.name() + ".response", field, 1, type.responseCodec()));
    }
    for (Field field : listConstants(OneWayMessageType.class)) {
      var type = (OneWayMessageType<?>) readField(field, null);
      formats.add(createFormat(type.name(), field, 0, type.codec()));
    }
    formats.addAll(
        List.of(
            fromMethods("entry.shard", "ShardEntry"),
            fromMethods("entry.group", "GroupRecord"),
            fromConstant("entry.map_update", "MapUpdate"),
            fromConstant("entry.map_fragment", "UpdateFragments$Fragment"),
            fromConstant("embedded.write_operation", "WriteOperation"),
            fromConstant("embedded.item_result", "ItemResult"),
            fromConstant("embedded.document_state", "DocumentState"),
            fromConstant("embedded.point_in_time", "PointInTimeDefinition"),
            fromMethods("file.group_checkpoint", "GroupCheckpoint"),
            fromConstant("file.shard_metadata", "ShardMetadata$StoredFields"),
            fromConstant("file.metadata_checkpoint", "MetadataStateMachine$Checkpoint"),
            fromConstant("file.membership", "StoredMembership"),
            fromConstant("file.disk_epochs", "StoredEpochs"),
            fromConstant("file.snapshot_content", "SnapshotContent"),
            fromConstant("file.snapshot_summary", "SnapshotSummary")));
    return formats;
  }

  /** Returns the format of the {@link Codec} constant for {@code valueType}, if there is one. */
  static Optional<BinaryFormat> findConstant(String name, Class<?> valueType) {
    return listConstants(Codec.class).stream()
        .map(field -> createFormat(name, field, 0, (Codec<?>) readField(field, null)))
        .filter(format -> format.valueType.equals(valueType))
        .findFirst();
  }

  @Override
  public String toString() {
    return name;
  }

  private static BinaryFormat fromConstant(String name, String className) {
    return findConstant(name, findClass(className)).orElseThrow();
  }

  private static BinaryFormat fromMethods(String name, String className) {
    Class<?> type = findClass(className);
    Method encode = callUnchecked(() -> type.getDeclaredMethod("encode"));
    Method decode = callUnchecked(() -> type.getDeclaredMethod("decode", byte[].class));
    encode.setAccessible(true);
    decode.setAccessible(true);
    return new BinaryFormat(
        name,
        type,
        Codec.of(
            (writer, value) ->
                writer.writeByteArray((byte[]) callUnchecked(() -> encode.invoke(value))),
            reader -> callUnchecked(() -> decode.invoke(null, (Object) reader.readByteArray()))));
  }

  @SuppressWarnings("unchecked") // The codec only receives values of its type argument.
  private static BinaryFormat createFormat(
      String name, Field field, int argumentIndex, Codec<?> codec) {
    Type valueType =
        ((ParameterizedType) field.getGenericType()).getActualTypeArguments()[argumentIndex];
    return new BinaryFormat(name, valueType, (Codec<Object>) codec);
  }
}
