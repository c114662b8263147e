package com.kavra.search.benchmark.load;

import java.util.Locale;

/** The kinds of request that are measured apart. Each has its own connections. */
public enum RequestClass {
  SIMPLE_SEARCH,
  EXPENSIVE_SEARCH,
  WRITE,
  PROBE;

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
