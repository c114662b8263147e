package com.kavra.search.engine.search.sort;

import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.search.SortKey;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.Reader;

/** Sorts by the lowest or highest of the values that a document has in a field. */
interface FieldSortColumn extends SortColumn {
  /**
   * Also gives the single values, as longs in the order of the values: encoded numbers, or
   * ordinals.
   */
  interface FieldReader extends Reader {
    void addValues(int document, LongList values);

    long toKey(long value);

    /** Returns the key of a document without a value. */
    long getMissingKey();

    /** Returns what the response shows for a result of {@link #toKey} or {@link #getMissingKey}. */
    SortValue decodeKey(long key);
  }

  static FieldSortColumn create(FieldMapping field, SortKey.Field key, boolean hasMixedTypes) {
    return field.type().isNumeric()
        ? new NumericSortColumn(field, key, hasMixedTypes)
        : new KeywordSortColumn(field.name(), key);
  }

  FieldReader openFieldReader(LeafContext context);

  @Override
  default Reader openReader(LeafContext context) {
    return openFieldReader(context);
  }
}
