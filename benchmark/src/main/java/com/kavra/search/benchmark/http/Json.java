package com.kavra.search.benchmark.http;

import tools.jackson.databind.json.JsonMapper;

/** The benchmark's JSON mapper. The benchmark shares no code with the server that it checks. */
public final class Json {
  public static final JsonMapper MAPPER = new JsonMapper();

  private Json() {}
}
