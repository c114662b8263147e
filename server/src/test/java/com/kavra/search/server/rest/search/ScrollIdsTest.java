package com.kavra.search.server.rest.search;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.kavra.search.model.IndexId;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.codec.Json;
import com.kavra.search.scheduler.memory.MemoryBudget;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.node.ObjectNode;

/** A client can edit a scroll id, so each of its parts is reserved or limited. */
final class ScrollIdsTest {
  private static final IndexId INDEX_ID = new IndexId(1);
  private static final PinnedIndices.Index INDEX = new PinnedIndices.Index("a", INDEX_ID);
  private static final PinnedIndices ONE_INDEX = new PinnedIndices(List.of(INDEX));

  static Stream<Arguments> listEditedCursors() {
    return Stream.of(
        Arguments.argumentSet(
            "many indices", new PinnedIndices(Collections.nCopies(100_000, INDEX)), 0, "a", 413),
        Arguments.argumentSet(
            "long name",
            new PinnedIndices(List.of(new PinnedIndices.Index("a".repeat(256), INDEX_ID))),
            0,
            "a",
            404),
        Arguments.argumentSet(
            "long filter",
            ONE_INDEX.withAliasFilters(Map.of(INDEX_ID, " ".repeat(1 << 20))),
            0,
            "a",
            404),
        Arguments.argumentSet("many sort keys", ONE_INDEX, 1_000_000, "a", 413),
        Arguments.argumentSet("empty id", ONE_INDEX, 0, "", 400),
        Arguments.argumentSet("long id", ONE_INDEX, 0, "a".repeat(700_000), 400));
  }

  @ParameterizedTest
  @MethodSource("listEditedCursors")
  void editedIdIsRefused(PinnedIndices indices, int shownKeyCount, String hitId, int status) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("sort", "price");
    String scrollId =
        ScrollIds.encodeCursor(
            new ScrollCursor(
                indices,
                body,
                Collections.nCopies(shownKeyCount, 0),
                /* totalHitCount= */ 1,
                List.of(new ScrollCursor.HitKey(0, hitId)),
                /* nowMillis= */ null,
                /* pointInTimeId= */ null,
                /* progress= */ null),
            /* isFirstId= */ false);

    assertThatExceptionOfType(KavraException.class)
        .isThrownBy(
            () -> ScrollIds.decodeCursor(scrollId, new MemoryBudget(16 << 20).openAccount()))
        .extracting(error -> error.getType().getHttpStatus())
        .isEqualTo(status);
  }
}
