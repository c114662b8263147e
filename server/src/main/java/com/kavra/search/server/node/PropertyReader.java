package com.kavra.search.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads typed values from configuration properties, and remembers which keys it was asked for. */
final class PropertyReader {
  private static final int MAX_PORT = 65_535;
  private static final Pattern DURATION_SYNTAX = Pattern.compile("(\\d{1,9})(ms|s|m|h)");

  private final Map<String, String> properties;
  private final SortedSet<String> knownKeys = new TreeSet<>();

  PropertyReader(Map<String, String> properties) {
    this.properties = properties;
  }

  String getString(String key, String defaultValue) {
    knownKeys.add(key);
    String value = properties.getOrDefault(key, "").strip();
    return value.isEmpty() ? defaultValue : value;
  }

  String getRequiredString(String key) {
    String value = getString(key, "");
    checkArgument(!value.isEmpty(), "%s is required", key);
    return value;
  }

  /** Returns the value of {@code key}, which is false by default. */
  boolean getBoolean(String key) {
    String value = getString(key, "false");
    checkArgument(
        value.equals("true") || value.equals("false"),
        "%s must be true or false, got [%s]",
        key,
        value);
    return value.equals("true");
  }

  int getPositiveInt(String key, int defaultValue) {
    String text = getString(key, Integer.toString(defaultValue));
    Integer value = Ints.tryParse(text);
    checkArgument(value != null && value > 0, "%s must be a positive integer, got [%s]", key, text);
    return value;
  }

  int getPort(String key, int defaultValue) {
    int port = getPositiveInt(key, defaultValue);
    checkArgument(port <= MAX_PORT, "%s must be at most %s, got %s", key, MAX_PORT, port);
    return port;
  }

  Duration getDuration(String key, Duration defaultValue) {
    String text = getString(key, defaultValue.toMillis() + "ms");
    Matcher matcher = DURATION_SYNTAX.matcher(text);
    checkArgument(
        matcher.matches(),
        "%s must be a duration such as 500ms, 30s, 5m or 1h, got [%s]",
        key,
        text);
    long amount = Long.parseLong(matcher.group(1));
    return switch (matcher.group(2)) {
      case "ms" -> Duration.ofMillis(amount);
      case "s" -> Duration.ofSeconds(amount);
      case "m" -> Duration.ofMinutes(amount);
      default -> Duration.ofHours(amount);
    };
  }

  /** Returns the constant whose name, in lower case, is the value of {@code key}. */
  <E extends Enum<E>> E getEnum(String key, E defaultValue) {
    Map<String, E> constants = new TreeMap<>();
    EnumSet.allOf(defaultValue.getDeclaringClass())
        .forEach(constant -> constants.put(constant.name().toLowerCase(Locale.ROOT), constant));
    String text = getString(key, defaultValue.name().toLowerCase(Locale.ROOT));
    E value = constants.get(text);
    checkArgument(value != null, "%s must be one of %s, got [%s]", key, constants.keySet(), text);
    return value;
  }

  /** Returns the elements of a comma-separated list, which is empty by default. */
  List<String> getList(String key) {
    return Splitter.on(',').trimResults().omitEmptyStrings().splitToList(getString(key, ""));
  }

  /** Returns a comma-separated list of {@code host:port} as unresolved addresses. */
  List<InetSocketAddress> getAddresses(String key) {
    return getList(key).stream().map(text -> parseAddress(key, text)).toList();
  }

  /** Throws if the properties hold a key that no getter was asked for, such as a misspelt one. */
  void rejectUnreadKeys() {
    List<String> unknownKeys =
        properties.keySet().stream().filter(key -> !knownKeys.contains(key)).sorted().toList();
    checkArgument(
        unknownKeys.isEmpty(),
        "unknown configuration keys %s; the known keys are %s",
        unknownKeys,
        knownKeys);
  }

  private static InetSocketAddress parseAddress(String key, String text) {
    try {
      HostAndPort address = HostAndPort.fromString(text);
      return InetSocketAddress.createUnresolved(address.getHost(), address.getPort());
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new IllegalArgumentException(
          "%s must list host:port pairs, got [%s]".formatted(key, text), e);
    }
  }
}
