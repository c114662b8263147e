package com.kavra.search.engine.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads single values of a document's JSON without parsing the rest. */
public final class SourceLiterals {
  private SourceLiterals() {}

  /** Returns the JSON text at each of {@code paths}, or null if {@code source} lacks one. */
  public static @Nullable List<String> listLiterals(byte[] source, List<List<String>> paths) {
    List<String> literals = new ArrayList<>(paths.size());
    for (List<String> path : paths) {
      JsonMember member = new JsonMember(source, 0, 0, source.length);
      for (String key : path) {
        member = JsonMember.findFirstMember(source, member.valueStart());
        while (member != null && !member.decodeName().equals(key)) {
          member = member.findNextMember();
        }
        if (member == null) {
          return null;
        }
      }
      literals.add(new String(member.copyValue(), UTF_8));
    }
    return literals;
  }
}
