package com.kavra.search.server.rest.search;

import com.kavra.search.server.http.RestRequest;
import java.util.List;

/**
 * The URL parameters that change how a search's results are written.
 *
 * @param typedKeys whether an aggregation's name is prefixed with its type, as the Java client asks
 * @param totalHitsAsInt whether {@code hits.total} is an exact number instead of an object
 */
record ResponseFormat(boolean typedKeys, boolean totalHitsAsInt) {
  static final List<String> PARAMETERS = List.of("typed_keys", "rest_total_hits_as_int");

  static ResponseFormat read(RestRequest request) {
    return new ResponseFormat(
        request.getBoolean("typed_keys", false),
        request.getBoolean("rest_total_hits_as_int", false));
  }
}
