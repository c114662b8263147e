package com.kavra.search.model.script;

import java.time.Instant;
import java.time.temporal.Temporal;
import java.util.AbstractList;
import java.util.List;
import java.util.function.Supplier;

/** The read-only list that {@code doc['field']} evaluates to. */
final class DocumentValues extends AbstractList<Object> {
  private final String fieldName;
  private final Supplier<List<Object>> values;

  DocumentValues(String fieldName, Supplier<List<Object>> values) {
    this.fieldName = fieldName;
    this.values = values;
  }

  /** Adds the methods of field values and dates. */
  static void addFunctions(Builtins builtins) {
    builtins.addFunction(
        "getValue/0", ScriptType.DEF, call -> getProperty(call.getReceiver(), "value"));
    builtins.addFunction("toInstant/0", ScriptType.DEF, call -> asDate(call.getReceiver()));
    for (String signature : List.of("toEpochMilli/0", "getMillis/0")) {
      builtins.addFunction(
          signature, ScriptType.LONG, call -> asDate(call.getReceiver()).toEpochMilli());
    }
    builtins.addFunction(
        "toEpochSecond/0", ScriptType.LONG, call -> asDate(call.getReceiver()).getEpochSecond());
  }

  /** Returns a property of a field's values or of a date. */
  static Object getProperty(Object receiver, String name) {
    return switch (receiver) {
      case DocumentValues list when name.equals("value") -> list.getFirstValue();
      case DocumentValues list when name.equals("length") -> list.size();
      case DocumentValues list when name.equals("empty") -> list.isEmpty();
      case Temporal date when name.equals("millis") -> Instant.from(date).toEpochMilli();
      default ->
          throw new ScriptException(
              "cannot access field [" + name + "] of [" + ScriptType.fromValue(receiver) + "]");
    };
  }

  @Override
  public Object get(int index) {
    return values.get().get(index);
  }

  @Override
  public int size() {
    return values.get().size();
  }

  @Override
  public Object set(int index, Object element) {
    throw rejectChange();
  }

  @Override
  public void add(int index, Object element) {
    throw rejectChange();
  }

  @Override
  public Object remove(int index) {
    throw rejectChange();
  }

  private Object getFirstValue() {
    if (isEmpty()) {
      throw new ScriptException(
          "a matching document has no value for field [%1$s]; test doc['%1$s'].size() == 0 first"
              .formatted(fieldName));
    }
    return get(0);
  }

  private ScriptException rejectChange() {
    return new ScriptException("the values of field [" + fieldName + "] are read-only");
  }

  private static Instant asDate(Object value) {
    if (value instanceof Temporal date) {
      return Instant.from(date);
    }
    throw ScriptType.DATE.rejectValue(value);
  }
}
