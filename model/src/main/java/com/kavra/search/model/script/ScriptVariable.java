package com.kavra.search.model.script;

/**
 * A variable of a script.
 *
 * @param name for a predefined variable, it may have two parts, as {@code ctx.op} has
 */
record ScriptVariable(String name, ScriptType type, boolean isAssignable) {}
