package com.kavra.search.server.http;

import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/** Lets a generator copy a stored JSON value as bytes, without decoding it. */
public final class RawJson extends SerializedString {
  private static final long serialVersionUID = 1;

  private RawJson(byte[] utf8) {
    super("");
    // A UTF-8 generator reads only this cache of the encoded value.
    _unquotedUTF8Ref = utf8;
  }

  /** Writes {@code value}, which is valid JSON, to a generator whose output is UTF-8. */
  public static void writeValue(JsonGenerator json, byte[] value) {
    json.writeRawValue(new RawJson(value));
  }
}
