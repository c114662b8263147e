package com.kavra.search.server.rest.search;

import com.kavra.search.scheduler.memory.MemoryBudget;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/** Changes the search in a scroll id, as a client can. */
public final class ScrollIdEditor {
  private ScrollIdEditor() {}

  public static String editSearch(String scrollId, Consumer<ObjectNode> bodyEditor) {
    ScrollCursor cursor =
        ScrollIds.decodeCursor(scrollId, MemoryBudget.createUnlimited().openAccount());
    bodyEditor.accept(cursor.body());
    return ScrollIds.encodeCursor(cursor, /* isFirstId= */ false);
  }
}
