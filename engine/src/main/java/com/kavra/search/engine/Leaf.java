package com.kavra.search.engine;

import com.kavra.search.engine.column.DocumentBits;
import com.kavra.search.engine.column.ElementStarts;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.column.UpdatedKeywords;
import com.kavra.search.engine.forward.StoredRows;
import com.kavra.search.engine.ordinals.StoredOrdinals;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.postings.cooccurrence.FieldCooccurrences;
import com.kavra.search.engine.vector.FieldVectors;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.NestedLevels;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One segment or one chunk of the write buffer, as of a snapshot. Documents are numbered from 0.
 * Thread-safe, and valid while its snapshot is retained.
 *
 * <p>Asking for the terms or the column of a field throws a 503 if this replica has not indexed all
 * its values.
 */
public interface Leaf {
  /**
   * Returns the levels of the mapping. A field name resolves only if it is in this leaf's level.
   */
  NestedLevels getLevels();

  /**
   * Returns the inverted index of a field, or null if no document of this leaf has it. Postings
   * include documents that are not live.
   */
  @Nullable FieldTerms getTerms(String fieldName);

  /** Like {@link #getTerms}, but also for a field that lacks values. Only for estimates. */
  @Nullable FieldTerms getIndexedTerms(String fieldName);

  /**
   * Throws if this replica could not index every value of {@code field}. The getters by name do
   * this.
   */
  void checkComplete(FieldMapping field);

  /** Returns the inverted index of a field of any level, as its documents store it. */
  @Nullable FieldTerms getStoredTerms(FieldMapping field);

  /** Returns the token counts of a text or keyword field, or null if no document has the field. */
  @Nullable FieldLengths getFieldLengths(String fieldName);

  /** Returns the co-occurrence indexes of a text field, if this is a segment that has them. */
  default @Nullable FieldCooccurrences findCooccurrences(String fieldName) {
    return null;
  }

  /** Returns the forward index of a text field, if this is a segment that has it. */
  default @Nullable StoredRows findForwardIndex(String fieldName) {
    return null;
  }

  /**
   * Returns the values of a keyword field that replace those of its postings, if any were updated
   * in place. Each such document has one term before and after, so its length is unchanged.
   */
  default @Nullable UpdatedKeywords findUpdatedKeywords(String fieldName) {
    return null;
  }

  /** Returns false only if {@link #findUpdatedKeywords} returns null for every field. */
  default boolean hasUpdatedKeywords() {
    return false;
  }

  /** Returns a keyword field's current values by document if the leaf keeps them. */
  @Nullable TermIds findTermIds(String fieldName);

  /** Returns the stored ordinals of a keyword field, without its updates in place, or null. */
  default @Nullable StoredOrdinals findStoredOrdinals(String fieldName) {
    return null;
  }

  /**
   * Returns the scope for which the postings, lengths, id and partition of a document never change.
   */
  CacheScope getCacheScope();

  /** Returns whether later snapshots may have more documents in this leaf's scope. */
  boolean isGrowing();

  /** Returns one more than the highest document number. */
  int getMaxDocument();

  /** Returns the number of live documents. */
  int getLiveDocumentCount();

  /** Returns a new reader of the live documents. */
  DocumentBits getLiveDocuments();

  /** Returns a new reader of a column, or null if no document of this leaf has the field. */
  @Nullable NumericColumn getColumn(String fieldName);

  /** Returns a new reader of a column of any level, as its documents store it. */
  @Nullable NumericColumn getStoredColumn(FieldMapping field);

  /**
   * Returns the vectors of a field of any level by their root documents, or null if there are none.
   */
  @Nullable FieldVectors findVectors(FieldMapping field);

  /** Returns {@code DocumentIds.computeHash} of the document's id. */
  long getTieKey(int document);

  /** Loads a tie key into the processor's cache. The result has no meaning. */
  long touchTieKey(int document);

  /** Returns the index of {@link #getTieKey}, or null if the leaf has none. */
  @Nullable IdHashIndex findIdHashIndex();

  /** Returns {@code getPartition(document).toOrdinal()} without allocating. */
  int getPartitionOrdinal(int document);

  default PartitionId getPartition(int document) {
    return PartitionId.fromOrdinal(getPartitionOrdinal(document));
  }

  /** Returns a superset of the partitions that have a live document in this leaf. */
  Set<PartitionId> getPartitions();

  String getId(int document);

  /**
   * Reads the ids of the first {@code count} of {@code documents} that are not in memory from the
   * disk together, and waits for them.
   */
  default void loadIds(int[] documents, int count) {}

  long getVersion(int document);

  long getSequenceNumber(int document);

  /** Returns the UTF-8 JSON of a live document, with every update of this snapshot applied. */
  byte[] getSource(int document);

  /** Like {@link #getSource}, but the array of any vector may be empty. */
  default byte[] getSourceWithoutVectors(int document) {
    return getSource(document);
  }

  /** Returns the ordinals by element of a nested keyword field, if the leaf's files have them. */
  default @Nullable StoredOrdinals findElementOrdinals(FieldMapping field) {
    return null;
  }

  /** Returns the elements that {@code countField} counts, if the leaf's files number them. */
  default @Nullable ElementStarts findElementStarts(FieldMapping countField) {
    return null;
  }

  /** Returns the postings by element of a nested field's term, if the leaf's files have them. */
  default @Nullable TermPostings findElementPostings(FieldMapping field, String term) {
    return null;
  }
}
