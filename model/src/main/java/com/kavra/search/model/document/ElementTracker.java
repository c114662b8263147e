package com.kavra.search.model.document;

import static java.util.Objects.requireNonNull;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.mapping.FieldMapping;
import com.kavra.search.model.mapping.NestedLevels;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Numbers the nested elements of one document while it is parsed. Not thread-safe. */
final class ElementTracker {
  private final NestedLevels levels;
  private final Map<String, List<NestedElement>> elementsByLevel = new LinkedHashMap<>();
  private @Nullable NestedElement current;
  private int elementCount;

  ElementTracker(NestedLevels levels) {
    this.levels = levels;
  }

  /** Starts the next element at {@code path}, or throws a 400. */
  NestedElement enterElement(String path) {
    if (++elementCount > DocumentParser.MAX_ELEMENT_COUNT) {
      throw ErrorType.MAPPER_PARSING.createException(
          "a document may have at most %d nested objects", DocumentParser.MAX_ELEMENT_COUNT);
    }
    NestedElement parent = findOpenElement(levels.getEnclosingLevel(path), path);
    List<NestedElement> elements = elementsByLevel.computeIfAbsent(path, _ -> new ArrayList<>());
    boolean hasSibling =
        !elements.isEmpty() && getParentIndex(elements.getLast()) == getIndex(parent);
    current =
        new NestedElement(
            path, parent, elements.size(), hasSibling ? elements.getLast().indexInParent() + 1 : 0);
    elements.add(current);
    return current;
  }

  int getElementCount() {
    return elementCount;
  }

  void leaveElement() {
    current = requireNonNull(current).parent();
  }

  /** Returns the index of the element that gets a value of {@code field}, or throws a 400. */
  int getElementIndex(FieldMapping field) {
    return getIndex(findOpenElement(levels.getLevel(field), field.getSourcePath()));
  }

  /** Adds, for each parent that has elements, their number. */
  void addCountValues(List<FieldValue> values) {
    elementsByLevel.forEach(
        (path, elements) -> {
          FieldMapping field = requireNonNull(levels.findCountField(path));
          for (NestedElement element : elements) {
            int nextIndex = element.index() + 1;
            if (nextIndex == elements.size() || elements.get(nextIndex).indexInParent() == 0) {
              values.add(
                  new FieldValue(
                      field,
                      "",
                      element.indexInParent() + 1L,
                      0,
                      0,
                      /* hasPlainPath= */ false,
                      getParentIndex(element)));
            }
          }
        });
  }

  private @Nullable NestedElement findOpenElement(String level, String memberPath) {
    NestedElement element = current;
    while (element != null && !element.path().equals(level)) {
      element = element.parent();
    }
    if (element == null && !level.equals(NestedLevels.ROOT)) {
      throw ErrorType.MAPPER_PARSING.createException(
          "cannot add a value for [%s] from outside the nested object [%s], by a name with dots or by [copy_to]",
          memberPath, level);
    }
    return element;
  }

  private static int getParentIndex(NestedElement element) {
    return getIndex(element.parent());
  }

  private static int getIndex(@Nullable NestedElement element) {
    return element == null ? 0 : element.index();
  }
}
