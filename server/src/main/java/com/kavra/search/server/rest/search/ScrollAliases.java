package com.kavra.search.server.rest.search;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.IndexId;
import com.kavra.search.model.NamePatterns;
import com.kavra.search.model.cluster.ClusterMap;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.codec.BinaryReader;
import com.kavra.search.model.codec.BinaryWriter;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The requested alias of each index whose own name a scroll does not list. A live reindex moves
 * every alias and blocks the old index, whose later pages would then lack acknowledged writes. The
 * aliases follow the cursor in a scroll id.
 */
record ScrollAliases(Map<IndexId, String> aliasesByIndexId) {
  private static final char SEPARATOR = '.';

  /** Returns the aliases of {@code indices}, to which {@code expression} has resolved. */
  static ScrollAliases select(String expression, List<IndexMetadata> indices) {
    List<String> terms = Splitter.on(',').splitToList(expression);
    Predicate<String> isRequested =
        name ->
            terms.stream()
                .anyMatch(term -> term.equals("_all") || NamePatterns.matches(term, name));
    Map<IndexId, String> aliases = new LinkedHashMap<>();
    for (IndexMetadata index : indices) {
      if (!terms.contains(index.name())) {
        index.aliases().stream()
            .filter(isRequested)
            .findFirst()
            .ifPresent(alias -> aliases.put(index.id(), alias));
      }
    }
    return new ScrollAliases(aliases);
  }

  /** Returns the part of {@code scrollId} that is the cursor. */
  static String removeFrom(String scrollId) {
    int index = scrollId.indexOf(SEPARATOR);
    return index < 0 ? scrollId : scrollId.substring(0, index);
  }

  /** Inverts {@link #appendTo}, or throws a 404. */
  static ScrollAliases readFrom(String scrollId, PinnedIndices indices) {
    int index = scrollId.indexOf(SEPARATOR);
    if (index < 0) {
      return new ScrollAliases(Map.of());
    }
    try {
      BinaryReader reader =
          new BinaryReader(Base64.getUrlDecoder().decode(scrollId.substring(index + 1)));
      Map<IndexId, String> aliases = new LinkedHashMap<>();
      for (int i = 0; i < indices.indices().size() && reader.getRemainingBytes() > 0; i++) {
        aliases.put(new IndexId(reader.readLong()), reader.readString());
      }
      aliases
          .keySet()
          .retainAll(indices.indices().stream().map(PinnedIndices.Index::id).collect(toSet()));
      return new ScrollAliases(aliases);
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      throw ErrorType.NOT_FOUND.createException(
          "No search context found for id [%.100s]", scrollId);
    }
  }

  String appendTo(String encodedCursor) {
    if (aliasesByIndexId.isEmpty()) {
      return encodedCursor;
    }
    BinaryWriter writer = new BinaryWriter();
    aliasesByIndexId.forEach((id, alias) -> writer.writeLong(id.value()).writeString(alias));
    return encodedCursor
        + SEPARATOR
        + Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /** Throws a 404 if an index is replaced. {@code map} must be as new as that of the page. */
  void checkNotReplaced(ClusterMap map) {
    aliasesByIndexId.forEach(
        (id, alias) -> {
          IndexMetadata index = map.findIndex(id);
          if (index != null
              && index.settings().isWriteBlocked()
              && !index.aliases().contains(alias)) {
            throw ErrorType.NOT_FOUND.createException(
                "No search context found: alias [%.255s] has left the write-blocked index [%s], as in a live reindex; start the scroll again",
                alias, index.name());
          }
        });
  }
}
