package com.kavra.search.model.mapping;

/** A type whose values are strings, which queries look up as terms. */
public abstract sealed class TermsHandler extends TypeHandler permits TextHandler, KeywordHandler {
  @Override
  boolean acceptsParameter(FieldParameter parameter) {
    return switch (parameter) {
      case COPY_TO, NORMS, SIMILARITY, INDEX_OPTIONS, EAGER_GLOBAL_ORDINALS -> true;
      default -> super.acceptsParameter(parameter);
    };
  }

  @Override
  boolean hasPostings(FieldMapping field) {
    return true;
  }
}
