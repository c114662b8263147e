package com.kavra.search.engine.search;

import com.kavra.search.engine.Leaf;
import com.kavra.search.engine.search.fields.FieldRenderer;
import com.kavra.search.engine.search.highlight.Highlighter;
import com.kavra.search.engine.search.nested.ElementLeaf;
import com.kavra.search.engine.search.plan.FieldPatterns;
import com.kavra.search.engine.search.plan.QueryPlan;
import com.kavra.search.engine.search.result.FetchedDocument;
import com.kavra.search.engine.search.result.NestedContent;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.IndexSchema;
import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.mapping.SourceFilter;
import com.kavra.search.model.search.Aggregation;
import com.kavra.search.model.search.SearchRequest;
import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the response shows of each hit of the page, of one {@code top_hits} aggregation, or of one
 * {@code inner_hits}.
 *
 * @param level the nested level of the hits
 * @param mappedSource what the mapping lets any response show
 * @param omitsVectors whether the index has vector fields, and no hit shows any of them
 */
record HitContent(
    SearchRequest options,
    String level,
    SourceFilter mappedSource,
    boolean omitsVectors,
    @Nullable Highlighter highlighter,
    @Nullable FieldRenderer fields) {
  static HitContent compile(
      SearchRequest options, String level, IndexSchema schema, QueryPlan query) {
    checkStoredFields(options.fields().storedFieldPatterns(), schema);
    SourceFilter mappedSource =
        options.fields().readsHiddenSource()
            ? SourceFilter.ALL
            : schema.mapping().getOptions().getSourceFilter();
    List<FieldMapping> vectorFields = schema.mapping().getVectorFields();
    return new HitContent(
        options,
        level,
        mappedSource,
        !vectorFields.isEmpty()
            && vectorFields.stream()
                .allMatch(
                    field ->
                        options.source().omitsField(field.name())
                            || mappedSource.omitsField(field.name())),
        options.highlight() == null
            ? null
            : new Highlighter(options.highlight(), schema, query, level),
        FieldRenderer.compile(options.fields(), schema, level, mappedSource));
  }

  /** Returns the content of the page, followed by that of each aggregation by its number. */
  static List<HitContent> compileAll(SearchRequest request, IndexSchema schema, QueryPlan query) {
    List<HitContent> contents = new ArrayList<>(1);
    BiConsumer<SearchRequest, String> compiler =
        (options, level) -> contents.add(compile(options, level, schema, query));
    compiler.accept(request, NestedLevels.ROOT);
    visitTopHits(request.aggregations(), NestedLevels.ROOT, compiler);
    return contents;
  }

  boolean readsSource() {
    return options.source().fetch() || highlighter != null;
  }

  /** Reads a hit from {@code leaf}, which is of this content's level, as is {@code renderer}. */
  FetchedDocument fetchDocument(
      Leaf leaf, int document, FieldRenderer.@Nullable LeafRenderer renderer) {
    byte[] source =
        readsSource()
            ? mappedSource.applyAtPath(
                level,
                omitsVectors ? leaf.getSourceWithoutVectors(document) : leaf.getSource(document),
                CurrentTask::pollPreemption)
            : null;
    FetchedDocument fetched =
        new FetchedDocument(
            leaf.getId(document),
            options.version() ? leaf.getVersion(document) : 0,
            options.seqNoPrimaryTerm() ? leaf.getSequenceNumber(document) : 0,
            source != null && options.source().fetch()
                ? options.source().applyAtPath(level, source, CurrentTask::pollPreemption)
                : null,
            source != null && highlighter != null ? highlighter.highlight(source) : Map.of());
    if (renderer != null) {
      fetched = fetched.withFields(renderer.renderFields(document));
    }
    return leaf instanceof ElementLeaf elements
        ? fetched.withNestedContent(
            new NestedContent(elements.identifyElement(document), List.of()))
        : fetched;
  }

  /** Fields without {@code store} are ignored, as in OpenSearch. No hit can show the others. */
  private static void checkStoredFields(List<String> patterns, IndexSchema schema) {
    for (String pattern : patterns) {
      for (FieldMapping field : FieldPatterns.listFields(schema.mapping(), pattern)) {
        if (field.isStored()) {
          throw ErrorType.ILLEGAL_ARGUMENT.createException(
              "[stored_fields] cannot return the field [%s]; use [_source] or [docvalue_fields]",
              field.name());
        }
      }
    }
  }

  private static void visitTopHits(
      List<Aggregation> aggregations, String level, BiConsumer<SearchRequest, String> visitor) {
    for (Aggregation aggregation : aggregations) {
      if (aggregation instanceof Aggregation.TopHits topHits) {
        visitor.accept(topHits.options(), level);
      }
      String childLevel =
          switch (aggregation) {
            case Aggregation.Nested nested -> nested.path();
            case Aggregation.ReverseNested reverse -> reverse.path();
            default -> level;
          };
      visitTopHits(aggregation.subAggregations(), childLevel, visitor);
    }
  }
}
