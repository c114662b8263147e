package com.kavra.search.model.script;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The arguments of one call of a built-in function. A method's receiver has index 0. */
record Invocation(List<@Nullable Object> arguments, WorkMeter meter) {
  @Nullable Object getValue(int index) {
    return arguments.get(index);
  }

  int getInt(int index) {
    return ScriptValues.asInt(getValue(index));
  }

  Number getNumber(int index) {
    return ScriptValues.asNumber(getValue(index));
  }

  /** Charges one pass over the string. */
  String getString(int index) {
    return ScriptValues.toKey(getValue(index), meter);
  }

  List<@Nullable Object> getList(int index) {
    return ScriptValues.asList(getValue(index));
  }

  Map<String, @Nullable Object> getMap(int index) {
    return ScriptValues.asMap(getValue(index));
  }

  /** Returns argument 1 as an index in the receiving list. */
  int getElementIndex() {
    return ScriptValues.checkIndex(getInt(1), getList(0).size());
  }

  Object getReceiver() {
    Object receiver = getValue(0);
    if (receiver == null) {
      throw new ScriptException("cannot call a method of [null]");
    }
    return receiver;
  }
}
