package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.VersionedArray.ABSENT;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A {@link StoredColumn} of a nested field. The file has its values by element, as searches read
 * them, and a reader by document encodes them as {@link ElementValues}.
 */
final class StoredElements implements StoredColumn {
  /** No value by element is ever overwritten, so this log stays empty. */
  private static final UndoLog UNUSED_LOG = new UndoLog();

  private final StoredValues values;
  private final ElementStarts starts;
  private final MutableColumn elementColumn;

  StoredElements(StoredValues values, ElementStarts starts) {
    this.values = values;
    this.starts = starts;
    int elementCount = starts.getElementCount();
    elementColumn =
        MutableColumn.createStored(
            UNUSED_LOG, values.layout().entryCount() == elementCount ? elementCount : 0);
    elementColumn.attachStoredColumn(values);
  }

  /** Returns the values by element, which hold the indexes that searches build for them. */
  MutableColumn getElementColumn() {
    return elementColumn;
  }

  NumericColumn openElementReader(long version) {
    return elementColumn.openReader(version, starts.getElementCount());
  }

  @Override
  public Reader openReader() {
    return new WordReader();
  }

  @Override
  public boolean isMultiValued() {
    return true;
  }

  @Override
  public long getMinimum() {
    return Long.MIN_VALUE;
  }

  @Override
  public long getMaximum() {
    return Long.MAX_VALUE;
  }

  private final class WordReader implements Reader {
    private final Reader elements = values.openReader();
    private final LongArrayList words = new LongArrayList();
    private int locatedDocument = -1;

    @Override
    public int findNextDocument(int document) {
      int element =
          elements.findNextDocument(starts.getStart(Math.min(document, starts.getDocumentCount())));
      return element == Integer.MAX_VALUE ? element : starts.getDocument(element);
    }

    @Override
    public long getFlatValue(int document) {
      return ABSENT;
    }

    @Override
    public int locateList(int document) {
      if (document != locatedDocument) {
        locatedDocument = -1;
        words.clear();
        if (document < starts.getDocumentCount()) {
          appendWords(starts.getStart(document), starts.getStart(document + 1));
        }
        locatedDocument = document;
      }
      return words.size();
    }

    @Override
    public long getListValue(int valueIndex) {
      return words.getLong(valueIndex);
    }

    private void appendWords(int start, int end) {
      for (int element = start; element < end; element++) {
        long value = elements.getFlatValue(element);
        if (value != ABSENT) {
          ElementValues.appendValue(words, element - start, value);
          continue;
        }
        for (int i = 0, count = elements.locateList(element); i < count; i++) {
          ElementValues.appendValue(words, element - start, elements.getListValue(i));
        }
      }
    }
  }
}
