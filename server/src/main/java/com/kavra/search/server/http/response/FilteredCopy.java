package com.kavra.search.server.http.response;

import com.kavra.search.scheduler.CurrentTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Copies the parts of a JSON value that a {@link FilterPath} selects, token by token. Numbers keep
 * their text. An object or array that loses all of its content is left out. Not thread-safe.
 */
final class FilteredCopy {
  /** An object or array that encloses the current token, and its name if it is a property. */
  private record Container(@Nullable String name, boolean isArray) {}

  private static final int MAX_TRANSITION_COUNT = 128;

  private final JsonParser input;
  private final JsonGenerator output;

  /** Outermost first. Only the first {@link #startedCount} have been written. */
  private final List<Container> containers = new ArrayList<>();

  /** A response repeats few names many times, and a filter may have thousands of paths. */
  private final IdentityHashMap<FilterPath, Map<String, FilterPath>> transitions =
      new IdentityHashMap<>();

  private int transitionCount;
  private int startedCount;

  private FilteredCopy(JsonParser input, JsonGenerator output) {
    this.input = input;
    this.output = output;
  }

  /** Copies the root value of {@code input}, or writes an empty object if nothing is selected. */
  static void copyRoot(JsonParser input, FilterPath filter, JsonGenerator output) {
    input.nextToken();
    if (!new FilteredCopy(input, output).copyValue(null, filter)) {
      output.writeStartObject().writeEndObject();
    }
  }

  /** Consumes the value that starts at the current token. Returns whether any of it was written. */
  private boolean copyValue(@Nullable String name, FilterPath filter) {
    CurrentTask.pollPreemption();
    JsonToken token = input.currentToken();
    if (filter.isExcluded() || (token.isScalarValue() && !filter.isIncluded())) {
      input.skipChildren();
      return false;
    }
    if (token.isStructStart()) {
      return copyContainer(new Container(name, token == JsonToken.START_ARRAY), filter);
    }
    startContainers();
    writeName(name);
    if (token.isNumeric()) {
      output.writeNumber(input.getString());
    } else {
      output.copyCurrentEvent(input);
    }
    return true;
  }

  private boolean copyContainer(Container container, FilterPath filter) {
    containers.add(container);
    if (input.nextToken().isStructEnd() && filter.isIncluded()) {
      startContainers();
    }
    for (; !input.currentToken().isStructEnd(); input.nextToken()) {
      if (container.isArray()) {
        copyValue(null, filter);
      } else {
        String name = input.currentName();
        input.nextToken();
        copyValue(name, enterProperty(filter, name));
      }
    }
    containers.removeLast();
    if (startedCount <= containers.size()) {
      return false;
    }
    startedCount--;
    output.copyCurrentEvent(input);
    return true;
  }

  private FilterPath enterProperty(FilterPath filter, String name) {
    FilterPath next = transitions.getOrDefault(filter, Map.of()).get(name);
    if (next == null) {
      next = filter.enterProperty(name);
      if (transitionCount < MAX_TRANSITION_COUNT) {
        transitionCount++;
        transitions.computeIfAbsent(filter, _ -> new HashMap<>()).put(name, next);
      }
    }
    return next;
  }

  private void startContainers() {
    for (; startedCount < containers.size(); startedCount++) {
      Container container = containers.get(startedCount);
      writeName(container.name());
      if (container.isArray()) {
        output.writeStartArray();
      } else {
        output.writeStartObject();
      }
    }
  }

  private void writeName(@Nullable String name) {
    if (name != null) {
      output.writeName(name);
    }
  }
}
