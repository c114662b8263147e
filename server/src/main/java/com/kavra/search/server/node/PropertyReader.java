package com.kavra.search.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.mapping.TimeValues;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** Reads typed values from configuration properties, and remembers which keys it was asked for. */
final class PropertyReader {
  private static final int MAX_PORT = 65_535;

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
    return getInt(key, defaultValue, 1, "a positive integer");
  }

  private int getInt(String key, int defaultValue, int minimum, String description) {
    String text = getString(key, Integer.toString(defaultValue));
    Integer value = Ints.tryParse(text);
    checkArgument(
        value != null && value >= minimum, "%s must be %s, got [%s]", key, description, text);
    return value;
  }

  int getPort(String key, int defaultValue) {
    int port = getPositiveInt(key, defaultValue);
    checkArgument(port <= MAX_PORT, "%s must be at most %s, got %s", key, MAX_PORT, port);
    return port;
  }

  Duration getDuration(String key, Duration defaultValue) {
    try {
      return TimeValues.parse(key, getString(key, defaultValue.toMillis() + "ms"));
    } catch (KavraException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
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

  /**
   * Returns each {@code NAME} for which a key starts with {@code prefix}, {@code NAME} and a dot.
   */
  List<String> listGroupNames(String prefix) {
    return properties.keySet().stream()
        .filter(key -> key.startsWith(prefix) && key.indexOf('.', prefix.length()) > 0)
        .map(key -> key.substring(prefix.length(), key.indexOf('.', prefix.length())))
        .distinct()
        .toList();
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
