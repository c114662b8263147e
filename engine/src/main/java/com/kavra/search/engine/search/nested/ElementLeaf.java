package com.kavra.search.engine.search.nested;

import com.kavra.search.engine.CacheScope;
import com.kavra.search.engine.IdHashIndex;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.TermIds;
import com.kavra.search.engine.column.DocumentBits;
import com.kavra.search.engine.column.ElementStarts;
import com.kavra.search.engine.column.NumericColumn;
import com.kavra.search.engine.ordinals.StoredOrdinals;
import com.kavra.search.engine.postings.FieldLengths;
import com.kavra.search.engine.postings.FieldTerms;
import com.kavra.search.engine.postings.TermPostings;
import com.kavra.search.engine.search.cache.CacheKey;
import com.kavra.search.engine.search.cache.LeafContext;
import com.kavra.search.engine.search.cache.LeafValue;
import com.kavra.search.engine.vector.FieldVectors;
import com.kavra.search.model.PartitionId;
import com.kavra.search.model.document.ElementLocator;
import com.kavra.search.model.document.NestedElement;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.FieldType;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.scheduler.CurrentTask;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A leaf whose documents are the elements of one nested level, so that matchers, scorers, sorts and
 * aggregations work on them unchanged. An element has the id, version and partition of its
 * document, and is live if that is. Confined to one task.
 */
public final class ElementLeaf implements Leaf {
  private static final int LOCATION_BYTES = 64;

  private final LeafContext rootContext;
  private final Leaf root;
  private final Leaf parent;
  private final String level;
  private final CacheScope scope;
  private final ElementJoin parentJoin;
  private final ElementJoin rootJoin;
  private final Map<Integer, NumericColumn> columnsByOrdinal = new HashMap<>();

  // The last document whose source was read.
  private int locatedDocument = -1;
  private byte[] locatedSource = {};
  private List<ElementLocator.Location> locations = List.of();

  private record ScopeKey(String level) implements CacheKey<LevelScope> {
    @Override
    public long getMemoryBytes() {
      return level.length();
    }
  }

  /** Keeps the cached values of a level apart from those of the documents, and ends with them. */
  private record LevelScope(CacheScope rootScope) implements CacheScope, LeafValue {
    @Override
    public void addCloseListener(Runnable listener) {
      rootScope.addCloseListener(listener);
    }

    @Override
    public long getMemoryBytes() {
      return 0;
    }
  }

  private ElementLeaf(LeafContext rootContext, String level) {
    this.rootContext = rootContext;
    this.level = level;
    root = rootContext.getLeaf();
    parent = openLevel(rootContext, root.getLevels().getEnclosingLevel(level)).getLeaf();
    scope = findOrCreateScope(rootContext, level);
    parentJoin = loadParentJoin(rootContext, parent, level);
    rootJoin =
        parent instanceof ElementLeaf outer
            ? new ElementJoin.Composed(outer.rootJoin, parentJoin)
            : parentJoin;
  }

  /** Returns the context of {@code level}, given that of any level in the same leaf. */
  public static LeafContext openLevel(LeafContext context, String level) {
    return context.openLevel(level, rootContext -> new ElementLeaf(rootContext, level));
  }

  /**
   * Returns the join to {@code leaf} from {@code ancestorLevel}, which is its level or encloses it.
   */
  public static ElementJoin joinFrom(String ancestorLevel, Leaf leaf) {
    if (!(leaf instanceof ElementLeaf elements) || elements.level.equals(ancestorLevel)) {
      return new ElementJoin.Uniform(leaf.getMaxDocument(), 1);
    }
    return getLevel(elements.parent).equals(ancestorLevel)
        ? elements.parentJoin
        : new ElementJoin.Composed(joinFrom(ancestorLevel, elements.parent), elements.parentJoin);
  }

  /**
   * Loads the join of {@code level}, and the column of {@code field} unless that counts its
   * elements.
   */
  static void loadFieldData(LeafContext context, String level, FieldMapping field) {
    ElementLeaf leaf = (ElementLeaf) openLevel(context, level).getLeaf();
    FieldMapping countField = leaf.getLevels().findCountField(level);
    if (countField == null || countField.ordinal() != field.ordinal()) {
      NumericColumn _ = leaf.findColumn(field);
    }
  }

  /** Returns the level whose fields {@code leaf} has. */
  public static String getLevel(Leaf leaf) {
    return leaf instanceof ElementLeaf elements ? elements.level : NestedLevels.ROOT;
  }

  /** Returns the leaf of the documents. */
  public Leaf getRoot() {
    return root;
  }

  /** Returns where an element of a live document is in that document. */
  public NestedElement identifyElement(int element) {
    return locateElement(element).element();
  }

  /** Returns the postings of a frequent term without positions, if the segment has stored them. */
  public @Nullable TermPostings findStoredPostings(String fieldName, String term) {
    FieldMapping field = findCompleteField(fieldName);
    return field == null ? null : root.findElementPostings(field, term);
  }

  @Override
  public NestedLevels getLevels() {
    return root.getLevels();
  }

  @Override
  public @Nullable FieldTerms getTerms(String fieldName) {
    return findTerms(findCompleteField(fieldName));
  }

  @Override
  public @Nullable FieldTerms getIndexedTerms(String fieldName) {
    return findTerms(getLevels().findField(level, fieldName));
  }

  @Override
  public void checkComplete(FieldMapping field) {
    root.checkComplete(field);
  }

  @Override
  public @Nullable FieldTerms getStoredTerms(FieldMapping field) {
    return root.getStoredTerms(field);
  }

  @Override
  public @Nullable FieldLengths getFieldLengths(String fieldName) {
    return findTerms(findCompleteField(fieldName));
  }

  @Override
  public @Nullable TermIds findTermIds(String fieldName) {
    return null;
  }

  @Override
  public @Nullable StoredOrdinals findStoredOrdinals(String fieldName) {
    FieldMapping field = findCompleteField(fieldName);
    return field == null ? null : root.findElementOrdinals(field);
  }

  @Override
  public CacheScope getCacheScope() {
    return scope;
  }

  @Override
  public boolean isGrowing() {
    return root.isGrowing();
  }

  @Override
  public int getMaxDocument() {
    return rootJoin.getElementCount();
  }

  @Override
  public int getLiveDocumentCount() {
    throw new UnsupportedOperationException(
        "the elements of " + level + " have no live set; use getRoot");
  }

  @Override
  public DocumentBits getLiveDocuments() {
    throw new UnsupportedOperationException(
        "the elements of " + level + " have no live set; use getRoot");
  }

  @Override
  public @Nullable NumericColumn getColumn(String fieldName) {
    FieldMapping field = findCompleteField(fieldName);
    return field == null ? null : findColumn(field);
  }

  @Override
  public @Nullable NumericColumn getStoredColumn(FieldMapping field) {
    return root.getStoredColumn(field);
  }

  @Override
  public @Nullable FieldVectors findVectors(FieldMapping field) {
    return root.findVectors(field);
  }

  /** The elements of a document rank in their order. */
  @Override
  public long getTieKey(int element) {
    int document = rootJoin.getParent(element);
    return root.getTieKey(document) + element - rootJoin.getStart(document);
  }

  @Override
  public long touchTieKey(int element) {
    return root.touchTieKey(rootJoin.getParent(element));
  }

  @Override
  public @Nullable IdHashIndex findIdHashIndex() {
    return null;
  }

  @Override
  public int getPartitionOrdinal(int element) {
    return root.getPartitionOrdinal(rootJoin.getParent(element));
  }

  @Override
  public Set<PartitionId> getPartitions() {
    return root.getPartitions();
  }

  @Override
  public String getId(int element) {
    return root.getId(rootJoin.getParent(element));
  }

  @Override
  public long getVersion(int element) {
    return root.getVersion(rootJoin.getParent(element));
  }

  @Override
  public long getSequenceNumber(int element) {
    return root.getSequenceNumber(rootJoin.getParent(element));
  }

  @Override
  public byte[] getSource(int element) {
    ElementLocator.Location location = locateElement(element);
    return Arrays.copyOfRange(locatedSource, location.start(), location.end());
  }

  private static CacheScope findOrCreateScope(LeafContext rootContext, String level) {
    ScopeKey key = new ScopeKey(level);
    LevelScope scope = rootContext.findOptionalValue(key);
    if (scope == null) {
      scope = new LevelScope(rootContext.getLeaf().getCacheScope());
      rootContext.putOptionalValue(key, scope);
    }
    return scope;
  }

  private static ElementJoin loadParentJoin(LeafContext rootContext, Leaf parent, String level) {
    FieldMapping field = parent.getLevels().findCountField(level);
    if (field != null) {
      ElementStarts starts = parent.findElementStarts(field);
      if (starts != null) {
        return new ElementJoin.Stored(starts);
      }
      NumericColumn counts =
          parent instanceof ElementLeaf outer
              ? outer.findColumn(field)
              : parent.getStoredColumn(field);
      if (counts != null) {
        return ElementRanges.loadJoin(rootContext, level, field, counts, parent.getMaxDocument());
      }
    }
    return new ElementJoin.Uniform(parent.getMaxDocument(), 0);
  }

  private @Nullable FieldMapping findCompleteField(String fieldName) {
    FieldMapping field = getLevels().findField(level, fieldName);
    if (field != null) {
      checkComplete(field);
    }
    return field;
  }

  private @Nullable ElementTerms findTerms(@Nullable FieldMapping field) {
    FieldTerms stored = field == null ? null : root.getStoredTerms(field);
    if (field == null || stored == null) {
      return null;
    }
    NumericColumn textValues = findColumn(field);
    return field.type() == FieldType.TEXT && textValues == null
        ? null
        : new ElementTerms(stored, rootJoin, textValues);
  }

  private @Nullable NumericColumn findColumn(FieldMapping field) {
    NumericColumn stored = root.getStoredColumn(field);
    return stored == null
        ? null
        : columnsByOrdinal.computeIfAbsent(
            field.ordinal(),
            _ -> ElementColumn.loadColumn(rootContext, level, field, stored, rootJoin));
  }

  private ElementLocator.Location locateElement(int element) {
    int document = rootJoin.getParent(element);
    if (document != locatedDocument) {
      CurrentTask.releaseMemory(locatedSource.length + (long) locations.size() * LOCATION_BYTES);
      locatedSource = root.getSource(document);
      locations = ElementLocator.locateElements(getLevels(), level, locatedSource);
      locatedDocument = document;
      CurrentTask.reserveMemory(locatedSource.length + (long) locations.size() * LOCATION_BYTES);
    }
    return locations.get(element - rootJoin.getStart(document));
  }
}
