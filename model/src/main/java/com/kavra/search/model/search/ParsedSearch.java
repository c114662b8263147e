package com.kavra.search.model.search;

/**
 * A search together with its JSON form, which sub-requests carry to other nodes. {@link
 * SearchRequestParser#parse} of {@code json} equals {@code request}.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and a copy would cost each search.
public record ParsedSearch(SearchRequest request, byte[] json) {
  /** Parses the body of a search. The caller must not change {@code json} afterwards. */
  public static ParsedSearch parse(byte[] json) {
    return new ParsedSearch(SearchRequestParser.parse(json), json);
  }
}
