package com.kavra.search.model.script;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;

/** A failure of an execution. Its message never comes from the JDK, whose wording can change. */
final class ScriptException extends KavraException {
  ScriptException(String reason) {
    super(ErrorType.ILLEGAL_ARGUMENT, reason);
  }
}
