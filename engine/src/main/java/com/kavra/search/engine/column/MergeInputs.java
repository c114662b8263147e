package com.kavra.search.engine.column;

import static com.kavra.search.engine.column.VersionedArray.ABSENT;

import com.kavra.search.engine.permutation.DocumentPermutation;
import com.kavra.search.engine.permutation.DocumentPermutation.OutputRange;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The columns that go into one new segment, as of log position {@code version}. The values of a
 * document that the writer is changing are unspecified.
 */
public record MergeInputs(
    List<LeafColumns> leaves, DocumentPermutation permutation, OutputRange output, long version) {
  /** Receives a live document of the output, and returns whether to continue. */
  interface CandidateVisitor {
    boolean visitCandidate(Source source, int oldDocument, int document);
  }

  /** One field of one input. Not thread-safe. */
  record Source(MutableColumn column, NumericColumn values, long version) {
    /** Returns a flat value that was never updated with {@link MutableColumn#UNCHANGED}. */
    @Nullable UpdatedValues findValues(int document) {
      UpdatedValues updated = column.findUpdatedValues(document, version);
      if (updated != null) {
        return UpdatedValues.isEmpty(updated) ? null : updated;
      }
      long value = values.getFlatValue(document);
      if (value != ABSENT) {
        return new UpdatedValues.Single(value, MutableColumn.UNCHANGED);
      }
      long[] list = values.findInitialList(document);
      return list == null ? null : new UpdatedValues.Multiple(list, /* hasElements= */ false);
    }
  }

  /** One field of all inputs. Not thread-safe. */
  final class Field {
    private final @Nullable Source[] sources = new Source[leaves.size()];

    private Field(int ordinal) {
      for (int index = 0; index < sources.length; index++) {
        MutableColumn column = leaves.get(index).getColumn(ordinal);
        if (column != null) {
          int documentCount = permutation.getNewNumbers(index).length;
          sources[index] = new Source(column, column.openReader(version, documentCount), version);
        }
      }
    }

    List<MutableColumn> listColumns() {
      return Arrays.stream(sources).filter(Objects::nonNull).map(Source::column).toList();
    }

    boolean hasKeywords() {
      return listColumns().stream().anyMatch(MutableColumn::hasKeywords);
    }

    /** Returns the source of a document of the output, if its input has the field. */
    @Nullable Source findSource(int document) {
      return sources[getInputIndex(document)];
    }

    /** Like {@link Source#findValues}, for a document of the output. */
    @Nullable UpdatedValues findValues(int document) {
      Source source = findSource(document);
      return source == null ? null : source.findValues(getOldDocument(document));
    }

    /** Visits a superset of the documents with a value, and returns false if that was stopped. */
    boolean visitCandidates(CandidateVisitor visitor) {
      return visitDocuments(visitor, /* isOnlyUpdated= */ false);
    }

    /** Like {@link #visitCandidates}, for the documents whose values were updated in place. */
    boolean visitUpdateCandidates(CandidateVisitor visitor) {
      return visitDocuments(visitor, /* isOnlyUpdated= */ true);
    }

    private boolean visitDocuments(CandidateVisitor visitor, boolean isOnlyUpdated) {
      for (int index = 0; index < sources.length; index++) {
        Source source = sources[index];
        if (source == null || (isOnlyUpdated && !source.column.hasUpdates())) {
          continue;
        }
        int[] newNumbers = permutation.getNewNumbers(index);
        for (int oldDocument = 0; ; oldDocument++) {
          oldDocument =
              isOnlyUpdated
                  ? source.column.findNextHeapCandidate(oldDocument)
                  : source.values.findNextCandidate(oldDocument);
          if (oldDocument >= newNumbers.length) {
            break;
          }
          int document = newNumbers[oldDocument] - output.start();
          if (document >= 0
              && document < output.liveDocumentLimit()
              && !visitor.visitCandidate(source, oldDocument, document)) {
            return false;
          }
        }
      }
      return true;
    }
  }

  Field openField(int ordinal) {
    return new Field(ordinal);
  }

  /** Returns one more than the highest field ordinal that has a column. */
  int getOrdinalLimit() {
    return leaves.stream().mapToInt(LeafColumns::getOrdinalLimit).max().orElse(0);
  }

  int getInputIndex(int document) {
    return permutation.getInputIndex(output.start() + document);
  }

  int getOldDocument(int document) {
    return permutation.getOldDocument(output.start() + document);
  }
}
