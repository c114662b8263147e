package com.kavra.search.engine;

/**
 * A new value for one column of a document.
 *
 * @param value the field's order-preserving encoding
 * @param literalFormat the format in which {@code LiteralFormats} writes it as the client did
 */
public record ColumnValue(int fieldOrdinal, long value, int literalFormat) {}
