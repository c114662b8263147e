package com.kavra.search.model.mapping;

import com.kavra.search.model.ErrorType;

/** {@code text} and {@code search_as_you_type}: the terms that an analyzer makes of a string. */
public final class TextHandler extends TermsHandler {
  TextHandler() {}

  @Override
  boolean acceptsParameter(FieldParameter parameter) {
    return switch (parameter) {
      case ANALYZER,
          SEARCH_ANALYZER,
          SEARCH_QUOTE_ANALYZER,
          POSITION_INCREMENT_GAP,
          INDEX_PHRASES,
          INDEX_PREFIXES,
          TERM_VECTOR,
          FIELDDATA ->
          true;
      default -> super.acceptsParameter(parameter);
    };
  }

  @Override
  boolean hasDocValues(FieldMapping field) {
    return false;
  }

  @Override
  void checkSortable(FieldMapping field) {
    throw ErrorType.ILLEGAL_ARGUMENT.createException(
        "field [%s] cannot be sorted or aggregated, because it is a text field; use a keyword field instead, such as the [%s.keyword] that dynamic mapping adds",
        field.name(), field.name());
  }
}
