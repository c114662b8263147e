package com.kavra.search.model.script;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One expression or statement of a compiled script.
 *
 * @param offset the index in the script's source, for error messages
 */
record ScriptNode(Opcode opcode, int offset, @Nullable Object operand, List<ScriptNode> children) {
  static ScriptNode createConstant(@Nullable Object value) {
    return new ScriptNode(Opcode.CONSTANT, 0, value, List.of());
  }

  ScriptNode getChild(int index) {
    return children.get(index);
  }

  ScriptNode withChildren(List<ScriptNode> newChildren) {
    return new ScriptNode(opcode, offset, operand, newChildren);
  }

  /** Returns whether this node or a descendant satisfies {@code predicate}. */
  boolean containsNode(Predicate<ScriptNode> predicate) {
    return predicate.test(this)
        || children.stream().anyMatch(child -> child.containsNode(predicate));
  }

  boolean isVariable(int slot) {
    return opcode == Opcode.VARIABLE && getIntOperand() == slot;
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
