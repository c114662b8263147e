package com.kavra.search.model.script;

import com.google.common.collect.ImmutableList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the members of a map variable that a script can read or write. */
final class AccessedPaths {
  private AccessedPaths() {}

  /**
   * Returns each longest chain of constant keys below the variable in {@code slot}. A chain is
   * empty if the script uses the variable itself, for example with a computed key.
   */
  static List<List<String>> listPaths(ScriptNode root, int slot) {
    Set<List<String>> paths = new LinkedHashSet<>();
    collectPaths(root, slot, paths);
    return List.copyOf(paths);
  }

  private static void collectPaths(ScriptNode node, int slot, Set<List<String>> paths) {
    boolean isKeyTest = node.opcode() == Opcode.CALL && "containsKey/1".equals(node.operand());
    List<String> path = isKeyTest ? findElementPath(node, slot) : findPath(node, slot);
    if (path != null) {
      paths.add(path);
    } else {
      node.children().forEach(child -> collectPaths(child, slot, paths));
    }
  }

  private static @Nullable List<String> findPath(ScriptNode node, int slot) {
    return switch (node.opcode()) {
      case VARIABLE -> node.getIntOperand() == slot ? List.of() : null;
      case FIELD, NULL_SAFE_FIELD ->
          appendKey(findPath(node.getChild(0), slot), node.getStringOperand());
      case ELEMENT -> findElementPath(node, slot);
      default -> null;
    };
  }

  private static @Nullable List<String> findElementPath(ScriptNode node, int slot) {
    ScriptNode key = node.getChild(1);
    return key.opcode() == Opcode.CONSTANT && key.operand() instanceof String name
        ? appendKey(findPath(node.getChild(0), slot), name)
        : null;
  }

  private static @Nullable List<String> appendKey(@Nullable List<String> path, String key) {
    return path == null ? null : ImmutableList.<String>builder().addAll(path).add(key).build();
  }
}
