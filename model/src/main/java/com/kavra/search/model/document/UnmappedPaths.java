package com.kavra.search.model.document;

import com.kavra.search.model.mapping.Mapping;
import com.kavra.search.model.mapping.ObjectMapping;
import java.util.HashSet;
import java.util.Set;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Finds the paths at which a new field or object would change how a document is parsed. */
public final class UnmappedPaths {
  private final Mapping mapping;
  private final Set<String> paths = new HashSet<>();

  private UnmappedPaths(Mapping mapping) {
    this.mapping = mapping;
  }

  /**
   * Returns the outermost members of {@code json}, and the {@code copy_to} targets, that {@code
   * mapping} lacks.
   */
  public static Set<String> collectPaths(Mapping mapping, byte[] json) {
    UnmappedPaths collector = new UnmappedPaths(mapping);
    return DocumentParser.readJson(
        json,
        parser -> {
          parser.nextToken();
          collector.visitValue("", parser);
          return collector.paths;
        });
  }

  private void visitValue(String path, JsonParser parser) {
    if (parser.currentToken() == JsonToken.START_ARRAY) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        visitValue(path, parser);
      }
    } else if (parser.currentToken() == JsonToken.START_OBJECT) {
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        String memberPath = ObjectMapping.joinPath(path, ObjectMapping.trimName(name));
        addPath(memberPath);
        mapping
            .findFieldsAt(memberPath)
            .forEach(field -> field.options().getCopyTargets().forEach(this::addPath));
        parser.nextToken();
        if (mapping.findObject(memberPath) == null) {
          // A field below an unmapped object cannot be added without that object.
          parser.skipChildren();
        } else {
          visitValue(memberPath, parser);
        }
      }
    }
  }

  /** Adds the shortest prefix of {@code path} that is not an object, unless it is a field. */
  private void addPath(String path) {
    int end = path.indexOf('.');
    while (end >= 0 && mapping.findObject(path.substring(0, end)) != null) {
      end = path.indexOf('.', end + 1);
    }
    String prefix = end < 0 ? path : path.substring(0, end);
    if (mapping.findField(prefix) == null) {
      paths.add(prefix);
    }
  }
}
