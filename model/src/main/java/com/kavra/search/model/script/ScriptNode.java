package com.kavra.search.model.script;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One expression or statement of a compiled script.
 *
 * @param offset the index in the script's source, for error messages
 */
record ScriptNode(Opcode opcode, int offset, @Nullable Object operand, List<ScriptNode> children) {
  ScriptNode getChild(int index) {
    return children.get(index);
  }

  int getIntOperand() {
    return (Integer) requireNonNull(operand);
  }

  String getStringOperand() {
    return (String) requireNonNull(operand);
  }

  void writeTo(BinaryWriter writer) {
    ValueCodec.writeValue(writer.writeEnum(opcode).writeVarInt(offset), operand);
    writer.writeList(children, (_, child) -> child.writeTo(writer));
  }

  static ScriptNode readFrom(BinaryReader reader) {
    return new ScriptNode(
        reader.readEnum(Opcode.values()),
        reader.readVarInt(),
        ValueCodec.readValue(reader),
        reader.readList(ScriptNode::readFrom));
  }
}
