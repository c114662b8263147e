package com.kavra.search.engine.search.aggregation;

import static java.util.Objects.requireNonNull;

import com.kavra.search.engine.leaf.ByteStringTable;
import com.kavra.search.engine.search.result.SortValue;
import com.kavra.search.engine.search.result.TermsSelection;
import com.kavra.search.engine.search.result.ValueFormat;
import com.kavra.search.scheduler.CurrentTask;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Numbers the distinct values of a terms aggregation from 0, across leaves. Not thread-safe. */
abstract sealed class TermKeys {
  static TermKeys create(FieldValues values, IncludedValues selector, TermsSelection selection) {
    return values.field().type().isNumeric()
        ? new OfNumbers(values, selector.numbers(), selection)
        : new OfKeywords(selector.keywords(), selection);
  }

  void startLeaf(ValueReader reader) {}

  /** Returns the id of a value of the current leaf, or {@link KeyedAggregator#EXCLUDED}. */
  abstract int getKeyId(long value);

  abstract SortValue getKey(int keyId);

  /** Compares two keys without creating them. */
  abstract int compareKeys(int leftId, int rightId);

  private static final class OfNumbers extends TermKeys {
    private final FieldValues values;
    private final @Nullable Predicate<Long> selector;
    private final TermsSelection selection;
    private final LongKeys keys = new LongKeys();

    OfNumbers(FieldValues values, @Nullable Predicate<Long> selector, TermsSelection selection) {
      this.selection = selection;
      this.values = values;
      this.selector = selector;
    }

    @Override
    int getKeyId(long value) {
      return (selector == null || selector.test(value))
              && (selection.selectsAllKeys()
                  || selection.selectsHash(TermsSelection.computeHash(decodeKey(value))))
          ? keys.getOrAssignId(value)
          : KeyedAggregator.EXCLUDED;
    }

    @Override
    SortValue getKey(int keyId) {
      return decodeKey(keys.getKey(keyId));
    }

    private SortValue decodeKey(long value) {
      return values.format().kind() == ValueFormat.Kind.DECIMAL
          ? new SortValue.OfDouble(values.field().decodeValue(value))
          : new SortValue.OfLong(value);
    }

    @Override
    int compareKeys(int leftId, int rightId) {
      return Long.compare(keys.getKey(leftId), keys.getKey(rightId));
    }
  }

  static final class OfKeywords extends TermKeys {
    private final Predicate<BytesRef> selector;
    private final ByteStringTable terms = new ByteStringTable();
    private final BytesRef leftTerm = new BytesRef();
    private final BytesRef rightTerm = new BytesRef();
    private ValueReader.@Nullable OfKeywords reader;
    private int keyCount;

    /** By ordinal of the current leaf, the id plus 2, or 0 until it is known. */
    private TermIdMap idsByOrdinal = new TermIdMap(0);

    OfKeywords(Predicate<BytesRef> isRequested, TermsSelection selection) {
      selector =
          selection.selectsAllKeys()
              ? isRequested
              : term ->
                  selection.selectsHash(TermsSelection.computeHash(term)) && isRequested.test(term);
    }

    @Override
    void startLeaf(ValueReader leafReader) {
      reader = (ValueReader.OfKeywords) leafReader;
      idsByOrdinal.releaseMemory();
      idsByOrdinal = new TermIdMap(reader.getIdCount());
    }

    @Override
    int getKeyId(long value) {
      int ordinal = (int) value;
      int entry = idsByOrdinal.getValue(ordinal);
      if (entry == 0) {
        entry = addTerm(requireNonNull(reader).getTerm(ordinal, leftTerm)) + 2;
        idsByOrdinal.setValue(ordinal, entry);
      }
      return entry - 2;
    }

    @Override
    SortValue getKey(int keyId) {
      return new SortValue.OfString(terms.get(keyId, new BytesRef()).utf8ToString());
    }

    @Override
    int compareKeys(int leftId, int rightId) {
      return terms.get(leftId, leftTerm).compareTo(terms.get(rightId, rightTerm));
    }

    /** Returns the id of {@code term}, or {@link KeyedAggregator#EXCLUDED} if it has none. */
    int findKeyId(BytesRef term) {
      int keyId = terms.find(term.bytes, term.offset, term.length);
      return keyId == ByteStringTable.NOT_FOUND ? KeyedAggregator.EXCLUDED : keyId;
    }

    /** Returns the id of {@code term}, which may be new, or {@link KeyedAggregator#EXCLUDED}. */
    int addTerm(BytesRef term) {
      if (!selector.test(term)) {
        return KeyedAggregator.EXCLUDED;
      }
      int keyId = terms.add(term.bytes, term.offset, term.length);
      if (keyId == keyCount) {
        keyCount++;
        CurrentTask.reserveMemory(term.length);
      }
      return keyId;
    }
  }
}
