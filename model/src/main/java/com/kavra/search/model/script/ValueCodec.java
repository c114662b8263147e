package com.kavra.search.model.script;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The form of constants and parameters in the log: a {@link ScriptType}, then the value. */
final class ValueCodec {
  private ValueCodec() {}

  static void writeValue(BinaryWriter writer, @Nullable Object value) {
    writer.writeEnum(ScriptType.fromValue(value));
    switch (value) {
      case null -> {}
      case Integer number -> writer.writeSignedVarLong(number);
      case Long number -> writer.writeSignedVarLong(number);
      case Float number -> writer.writeFloat(number);
      case Double number -> writer.writeDouble(number);
      case Boolean flag -> writer.writeBoolean(flag);
      case String text -> writer.writeString(text);
      case NumberLiteral(String text) -> writer.writeString(text);
      case List<?> list -> {
        writer.writeVarInt(list.size());
        list.forEach(element -> writeValue(writer, element));
      }
      default -> {
        Map<String, @Nullable Object> map = ScriptValues.asMap(value);
        writer.writeVarInt(map.size());
        map.forEach((key, element) -> writeValue(writer.writeString(key), element));
      }
    }
  }

  /** Returns new lists and maps, which a script may change. */
  static @Nullable Object readValue(BinaryReader reader) {
    return switch (ScriptType.fromOrdinal(reader.readByte())) {
      case NULL, DEF, DATE -> null;
      case INT -> (int) reader.readSignedVarLong();
      case LONG -> reader.readSignedVarLong();
      case FLOAT -> reader.readFloat();
      case DOUBLE -> reader.readDouble();
      case BOOLEAN -> reader.readBoolean();
      case STRING -> reader.readString();
      case NUMBER -> new NumberLiteral(reader.readString());
      case LIST -> {
        List<@Nullable Object> list = new ArrayList<>();
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
          list.add(readValue(reader));
        }
        yield list;
      }
      case MAP -> {
        Map<String, @Nullable Object> map = new LinkedHashMap<>();
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
          map.put(reader.readString(), readValue(reader));
        }
        yield map;
      }
    };
  }
}
