package com.kavra.search.model.document;

import com.kavra.search.model.mapping.NestedLevels;
import com.kavra.search.model.mapping.ObjectMapping;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Finds the elements of one nested level in a stored source, numbered as {@link DocumentParser}
 * numbers them.
 */
public final class ElementLocator {
  /** An element, whose JSON object is the source's bytes from {@code start} to {@code end - 1}. */
  public record Location(NestedElement element, int start, int end) {}

  private final NestedLevels levels;
  private final String level;
  private final JsonParser parser;
  private final ElementTracker elements;
  private final List<Location> locations = new ArrayList<>();

  private ElementLocator(NestedLevels levels, String level, JsonParser parser) {
    this.levels = levels;
    this.level = level;
    this.parser = parser;
    this.elements = new ElementTracker(levels);
  }

  /** Returns the elements of {@code level} by their index. */
  public static List<Location> locateElements(NestedLevels levels, String level, byte[] source) {
    return DocumentParser.readStoredJson(
        source,
        parser -> {
          ElementLocator locator = new ElementLocator(levels, level, parser);
          parser.nextToken();
          locator.visitMembers("", NestedLevels.ROOT);
          return locator.locations;
        });
  }

  private void visitMembers(String objectPath, String openLevel) {
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      String path = ObjectMapping.joinPath(objectPath, ObjectMapping.trimName(name));
      parser.nextToken();
      if ((level + ".").startsWith(path + ".")
          && levels.getEnclosingLevel(path).equals(openLevel)) {
        visitValue(path, openLevel);
      } else {
        parser.skipChildren();
      }
    }
  }

  private void visitValue(String path, String openLevel) {
    if (parser.isExpectedStartArrayToken()) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        visitValue(path, openLevel);
      }
    } else if (parser.isExpectedStartObjectToken() && levels.isNested(path)) {
      int start = getTokenOffset();
      NestedElement element = elements.enterElement(path);
      visitMembers(path, path);
      elements.leaveElement();
      if (path.equals(level)) {
        locations.add(new Location(element, start, getTokenOffset() + 1));
      }
    } else if (parser.isExpectedStartObjectToken()) {
      visitMembers(path, openLevel);
    }
  }

  private int getTokenOffset() {
    return (int) parser.currentTokenLocation().getByteOffset();
  }
}
