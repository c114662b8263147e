package com.kavra.search.cli.importer;

import com.kavra.search.model.document.DynamicMapper;
import com.kavra.search.model.mapping.FieldMapping;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the fields of an input that hold dates in some rows and other strings in others. Dynamic
 * mapping would choose a date type if a date arrived first, and then refuse the other rows.
 */
final class StringFields {
  private final Map<String, FieldMapping> firstMappings = new HashMap<>();
  private final Set<String> mixedPaths = new TreeSet<>();

  void observeString(String path, String text) {
    FieldMapping inferred = DynamicMapper.inferStringFields(path, text).getFirst();
    FieldMapping first = firstMappings.get(path);
    if (first == null && firstMappings.size() < IndexMapping.MAX_OBSERVED_PATH_COUNT) {
      firstMappings.put(path, inferred);
    } else if (first != null && !first.equals(inferred)) {
      mixedPaths.add(path);
    }
  }

  /** Maps as text each mixed field that {@code mapping} has no type for. */
  void mapMixedFields(IndexMapping mapping, String inputName, RowSink sink) {
    for (String path : mixedPaths) {
      if (mapping.isMappedDynamically(path)) {
        sink.printNote(
            "%s: not every value of [%s] is a date in one format, so it is mapped as text"
                .formatted(inputName, path));
        mapping.addTextField(path);
      }
    }
  }
}
