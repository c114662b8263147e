package com.kavra.search.model.query;

/** Whether any or all terms of an analyzed text must match. */
public enum Operator {
  OR,
  AND
}
