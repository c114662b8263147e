package com.kavra.search.model.geo;

/**
 * What becomes of a request's coordinate that is out of range. Only {@link #COERCE} normalizes it,
 * and does not refuse it.
 */
public enum ValidationMethod {
  STRICT,
  IGNORE_MALFORMED,
  COERCE
}
