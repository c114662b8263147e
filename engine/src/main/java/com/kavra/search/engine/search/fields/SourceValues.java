package com.kavra.search.engine.search.fields;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.nested.ElementJoin;
import com.kavra.search.engine.search.nested.ElementLeaf;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.model.document.DocumentParser;
import com.kavra.search.model.document.FieldValue;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.scheduler.CurrentTask;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** Parses the values of some fields from the source of a hit. Immutable. */
final class SourceValues {
  static final long VALUE_BYTES = 96;

  /** The source, and the parser's characters and string of its longest value. */
  private static final long SOURCE_COPY_COUNT = 4;

  private final IndexSchema schema;
  private final SourceFilter visibleSource;
  private final BitSet ordinals = new BitSet();

  SourceValues(
      IndexSchema schema, SourceFilter visibleSource, List<RequestedFields.Target> targets) {
    this.schema = schema;
    this.visibleSource = visibleSource;
    targets.forEach(target -> ordinals.set(target.field().ordinal()));
  }

  /**
   * Returns the values of {@code document} by field ordinal, in the order of the source. Those of a
   * root document include the values of its elements. The caller releases the memory that this
   * reserves.
   */
  Map<Integer, List<FieldValue>> parseValues(Leaf leaf, int document, LongConsumer reserver) {
    if (ordinals.isEmpty()) {
      return Map.of();
    }
    ElementJoin join = ElementLeaf.joinFrom(NestedLevels.ROOT, leaf);
    int rootDocument = join.getParent(document);
    Leaf root = leaf instanceof ElementLeaf elements ? elements.getRoot() : leaf;
    // A filter can remove elements, which would change the indexes of the later ones.
    boolean isolatesElement = root != leaf && !visibleSource.isIdentity();
    byte[] source =
        isolatesElement
            ? Bytes.concat(
                ("{" + Json.MAPPER.writeValueAsString(ElementLeaf.getLevel(leaf)) + ":")
                    .getBytes(UTF_8),
                leaf.getSource(document),
                new byte[] {'}'})
            : root.getSource(rootDocument);
    reserver.accept(SOURCE_COPY_COUNT * source.length);
    int element = isolatesElement ? 0 : document - join.getStart(rootDocument);
    try {
      return DocumentParser.parseStoredFields(
              schema.mapping(),
              visibleSource.apply(source, CurrentTask::pollPreemption),
              field -> admitValue(field, reserver),
              schema.featureVersion())
          .stream()
          .filter(
              value ->
                  ordinals.get(value.field().ordinal())
                      && (root == leaf || value.element() == element))
          .collect(Collectors.groupingBy(value -> value.field().ordinal()));
    } catch (CompletionException e) {
      throw KavraException.from(e);
    }
  }

  /** Reserves each requested value before it is created. */
  private boolean admitValue(FieldMapping field, LongConsumer reserver) {
    boolean isTarget = ordinals.get(field.ordinal());
    try {
      CurrentTask.pollPreemption();
      if (isTarget) {
        reserver.accept(VALUE_BYTES);
      }
    } catch (KavraException e) {
      // The parser would take it for an invalid value, and continue.
      throw new CompletionException(e);
    }
    return isTarget;
  }
}
