package com.kavra.search.server.http;

import static com.google.common.base.Preconditions.checkArgument;

import com.kavra.search.model.cluster.IndexScope;
import com.kavra.search.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Parses {@code api-keys.json}. No message quotes the file, which may hold a key by mistake.
 *
 * <p>A limited key has {@code indices} instead of {@code role}, so that release 0.3.0 refuses the
 * file rather than ignore the limit.
 */
final class ApiKeyFile {
  private ApiKeyFile() {}

  /** Returns the holder of each key by its digest. */
  static Map<String, Caller> readCallers(Path file) throws IOException {
    JsonNode entries;
    try {
      entries = Json.MAPPER.readTree(Files.readAllBytes(file));
    } catch (JacksonException _) {
      throw new IOException(file + " is not valid JSON");
    }
    if (!entries.isArray() || entries.isEmpty()) {
      throw new IOException(file + " must hold an array with at least one key");
    }
    Map<String, Caller> callersByDigest = new HashMap<>();
    for (int index = 0; index < entries.size(); index++) {
      String label = "entry " + (index + 1);
      try {
        addCaller(entries.get(index), label, callersByDigest);
      } catch (IllegalArgumentException e) {
        throw new IOException("%s of %s %s".formatted(label, file, e.getMessage()));
      }
    }
    return callersByDigest;
  }

  private static void addCaller(JsonNode entry, String label, Map<String, Caller> callersByDigest) {
    String name = entry.path("name").asString(label);
    String role = entry.path("role").asString("");
    String digest = entry.path("sha256").asString("").toLowerCase(Locale.ROOT);
    boolean isLimited = entry.has("indices");
    checkArgument(!isLimited || !entry.has("role"), "must have either [role] or [indices]");
    checkArgument(
        (isLimited || role.matches("search|write|admin")) && digest.matches("[0-9a-f]{64}"),
        "needs a role (search, write or admin) and a sha256 of 64 hex digits");
    Caller caller =
        isLimited
            ? readLimitedCaller(name, entry.get("indices"))
            : new Caller(name, Role.valueOf(role.toUpperCase(Locale.ROOT)));
    JsonNode rate = entry.get("searches_per_second");
    if (rate != null) {
      checkArgument(
          rate.isNumber() && rate.asDouble() > 0,
          "needs [searches_per_second] to be a positive number");
      caller = caller.withSearchRate(rate.asDouble());
    }
    Caller earlier = callersByDigest.put(digest, caller);
    checkArgument(
        earlier == null || !(isLimited || earlier.isLimited()),
        "repeats the sha256 of a key that is limited to indices");
  }

  private static Caller readLimitedCaller(String name, JsonNode indices) {
    checkArgument(
        indices.isObject()
            && !indices.isEmpty()
            && Set.of("search", "write").containsAll(indices.propertyNames()),
        "needs [indices] to be an object with [search], [write] or both");
    List<String> writable = readPatterns(indices.path("write"));
    var searchScope =
        new IndexScope(
            Stream.concat(readPatterns(indices.path("search")).stream(), writable.stream())
                .toList());
    return new Caller(
        name,
        writable.isEmpty() ? Role.SEARCH : Role.WRITE,
        Map.of(Role.SEARCH, searchScope, Role.WRITE, new IndexScope(writable)));
  }

  private static List<String> readPatterns(JsonNode patterns) {
    checkArgument(
        patterns.isMissingNode()
            || (patterns.isArray()
                && patterns
                    .valueStream()
                    .allMatch(
                        pattern ->
                            pattern.isString() && pattern.asString().matches("(?![-_])[^,\\s]+"))),
        "needs arrays of single names or patterns in [indices], without exclusions");
    return patterns.valueStream().map(JsonNode::asString).toList();
  }
}
