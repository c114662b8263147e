package com.kavra.search.engine.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.engine.io.Prefetch;
import com.kavra.search.engine.leaf.LeafContent;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.PartitionMap;
import com.kavra.search.model.mapping.Mapping;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The counters of every partition, and their field totals over the whole shard. Confined to the
 * writer thread, except that field totals are changed by tasks of the {@link TokenPipeline}.
 */
public final class PartitionTotals {
  private static final Logger LOGGER = LoggerFactory.getLogger(PartitionTotals.class);

  private final Int2ObjectMap<PartitionCounters> countersByOrdinal = new Int2ObjectOpenHashMap<>();
  private final FieldTotals shardTotals = new FieldTotals();
  private final TokenPipeline tokenPipeline;
  private IntSet changedOrdinals = new IntOpenHashSet();

  private long publishedBytes;
  private PublishedTotals publishedTotals =
      new PublishedTotals(new FieldTotals(), PartitionMap.getEmpty());
  private OmittedFields omittedFields = OmittedFields.NONE;
  private Mapping mapping = Mapping.EMPTY;

  public PartitionTotals(TokenPipeline tokenPipeline) {
    this.tokenPipeline = tokenPipeline;
  }

  /** Records the mapping under which later documents are analysed. */
  public void setMapping(Mapping newMapping) {
    mapping = newMapping;
    getAll().forEach(counters -> counters.setMapping(newMapping));
  }

  public @Nullable PartitionCounters find(int partitionOrdinal) {
    return countersByOrdinal.get(partitionOrdinal);
  }

  public PartitionCounters getOrCreate(int partitionOrdinal) {
    PartitionCounters counters = find(partitionOrdinal);
    if (counters == null) {
      counters = new PartitionCounters(partitionOrdinal, new FieldTotals());
      counters.setMapping(mapping);
      countersByOrdinal.put(partitionOrdinal, counters);
    }
    return counters;
  }

  public Collection<PartitionCounters> getAll() {
    return countersByOrdinal.values();
  }

  /** Adds a partition that is not present. */
  public void add(PartitionCounters counters) {
    tokenPipeline.finishTasks();
    counters.setMapping(mapping);
    countersByOrdinal.put(counters.getPartitionOrdinal(), counters);
    shardTotals.addAll(counters.getFieldTotals(), 1);
    changedOrdinals.add(counters.getPartitionOrdinal());
    if (!counters.getOmittedFields().isEmpty()) {
      collectOmittedFields();
    }
  }

  public void remove(int partitionOrdinal) {
    tokenPipeline.finishTasks();
    PartitionCounters counters = countersByOrdinal.remove(partitionOrdinal);
    if (counters != null) {
      shardTotals.addAll(counters.getFieldTotals(), -1);
      changedOrdinals.add(partitionOrdinal);
      if (!counters.getOmittedFields().isEmpty()) {
        collectOmittedFields();
      }
    }
  }

  /** Adds ({@code sign} 1) or subtracts (-1) one live document. */
  public void addDocument(LeafContent content, int document, int sign) {
    PartitionCounters counters = getOrCreate(content.getPartitionOrdinal(document));
    counters.addDocument(content.getSourceRecordLength(document), sign);
    tokenPipeline.runAfterTokens(
        () -> addTokenCounts(content, document, sign, counters.getFieldTotals()));
    changedOrdinals.add(counters.getPartitionOrdinal());
  }

  private void addTokenCounts(LeafContent content, int document, int sign, FieldTotals totals) {
    long sum = 0;
    for (int fieldOrdinal : content.getInvertedFields()) {
      FieldLengths lengths = content.getFieldLengths(fieldOrdinal);
      sum += lengths == null ? 0 : lengths.touchLength(document);
    }
    Prefetch.consume(sum);
    for (int fieldOrdinal : content.getInvertedFields()) {
      FieldLengths lengths = content.getFieldLengths(fieldOrdinal);
      int tokenCount = lengths == null ? 0 : lengths.get(document);
      if (tokenCount > 0) {
        totals.addDocument(fieldOrdinal, tokenCount, sign);
        shardTotals.addDocument(fieldOrdinal, tokenCount, sign);
      }
    }
  }

  /** Returns the omitted fields of all partitions. */
  public OmittedFields getOmittedFields() {
    return omittedFields;
  }

  /** Records the fields that a new document lacks values of. */
  public void addOmittedFields(LeafContent content, int document, Set<Integer> fieldOrdinals) {
    String id = new String(content.getId(document), UTF_8);
    LOGGER.error(
        "Document [{}] is stored, but {} of its fields are too large to index. This replica answers no search of those fields until the document is deleted or replaced",
        id,
        fieldOrdinals.size());
    updateOmittedFields(
        content.getPartitionOrdinal(document),
        fields -> fields.withAll(OmittedFields.createForDocument(id, fieldOrdinals)));
  }

  /** Records fields of stored documents of one partition that searches must not read. */
  public void addOmittedFields(int partitionOrdinal, OmittedFields addedFields) {
    updateOmittedFields(partitionOrdinal, fields -> fields.withAll(addedFields));
  }

  /** Forgets the omission, if any, of a field whose value was replaced in place. */
  public void removeOmittedField(CurrentDocument current, int fieldOrdinal) {
    if (omittedFields.isEmpty() || !omittedFields.idsByFieldOrdinal().containsKey(fieldOrdinal)) {
      return;
    }
    String id = new String(current.leaf().getContent().getId(current.document()), UTF_8);
    if (omittedFields.idsByFieldOrdinal().containsEntry(fieldOrdinal, id)) {
      updateOmittedFields(
          current.getPartitionOrdinal(), fields -> fields.withoutValue(fieldOrdinal, id));
    }
  }

  /** Forgets the omitted fields, if any, of a document that is no longer live. */
  public void removeOmittedFields(LeafContent content, int document) {
    if (omittedFields.isEmpty()) {
      return;
    }
    String id = new String(content.getId(document), UTF_8);
    if (omittedFields.idsByFieldOrdinal().containsValue(id)) {
      updateOmittedFields(
          content.getPartitionOrdinal(document), fields -> fields.withoutDocument(id));
    }
  }

  private void updateOmittedFields(int partitionOrdinal, UnaryOperator<OmittedFields> update) {
    PartitionCounters counters = getOrCreate(partitionOrdinal);
    counters.setOmittedFields(update.apply(counters.getOmittedFields()));
    collectOmittedFields();
  }

  private void collectOmittedFields() {
    omittedFields =
        getAll().stream()
            .map(PartitionCounters::getOmittedFields)
            .filter(fields -> !fields.isEmpty())
            .reduce(OmittedFields.NONE, OmittedFields::withAll);
  }

  /** Returns a copy of the shard's totals that is never modified. No task may be pending. */
  public PublishedTotals publishShardTotals() {
    if (!changedOrdinals.isEmpty()) {
      PartitionMap<FieldTotals> previousTotals = publishedTotals.getPartitionTotals();
      boolean hasSamePartitions = true;
      Map<PartitionId, @Nullable FieldTotals> changes = new HashMap<>();
      for (int ordinal : changedOrdinals) {
        PartitionId partition = PartitionId.fromOrdinal(ordinal);
        PartitionCounters counters = find(ordinal);
        FieldTotals previous = previousTotals.findValue(partition);
        FieldTotals current = counters == null ? null : counters.getFieldTotals().copy();
        publishedBytes +=
            (current == null ? 0 : current.getMemoryBytes())
                - (previous == null ? 0 : previous.getMemoryBytes());
        changes.put(partition, current);
        hasSamePartitions &= (previous == null) == (current == null);
      }
      // A cleared set would keep the table of its largest size, which each iteration scans.
      changedOrdinals = new IntOpenHashSet();
      PartitionMap<FieldTotals> totals = previousTotals.withValues(changes);
      publishedTotals =
          hasSamePartitions
              ? publishedTotals.withTotals(shardTotals.copy(), totals)
              : new PublishedTotals(shardTotals.copy(), totals);
    }
    return publishedTotals;
  }

  /**
   * Returns the heap of the totals, which snapshots share until they change, as of the last
   * snapshot.
   */
  public long getMemoryBytes() {
    return publishedBytes;
  }
}
