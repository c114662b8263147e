package com.kavra.search.acceptance.golden;

import com.google.common.base.Suppliers;
import com.google.common.reflect.TypeToken;
import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.cluster.IndexMetadata;
import com.kavra.search.model.mapping.Mapping;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Generates seeded values of any type that a codec encodes. */
final class ValueGenerator {
  private static final int MAX_DEPTH = 9;
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final int MAX_DECODING_ATTEMPT_COUNT = 100;
  private static final Map<Class<?>, Optional<BinaryFormat>> FORMATS = new ConcurrentHashMap<>();
  private static final Map<Class<?>, List<Class<?>>> IMPLEMENTATIONS = new ConcurrentHashMap<>();

  private final Random random = new Random(1);

  /** Throws if a constructor refuses the generated arguments repeatedly. */
  Object generateValue(TypeToken<?> type, int depth) {
    Class<?> rawType = type.wrap().getRawType();
    Object leaf = generateLeaf(rawType);
    if (leaf != null) {
      return leaf;
    }
    if (rawType.isArray()) {
      List<Object> elements = generateElements(type.getComponentType(), depth);
      Object array = Array.newInstance(rawType.getComponentType(), elements.size());
      for (int i = 0; i < elements.size(); i++) {
        Array.set(array, i, elements.get(i));
      }
      return array;
    }
    if (rawType.getPackageName().startsWith("java.")) {
      return generateContainer(type, depth);
    }
    if (rawType.isInterface()) {
      Class<?> subtype =
          selectElement(
              IMPLEMENTATIONS.computeIfAbsent(rawType, ProductClasses::listImplementations));
      return generateValue(type.getSubtype(subtype), depth);
    }
    return rawType.isRecord()
        ? retryGeneration(MAX_ATTEMPT_COUNT, () -> generateRecord(type, depth))
        : FORMATS
            .computeIfAbsent(rawType, _ -> BinaryFormat.findConstant(rawType.getName(), rawType))
            .map(
                format ->
                    retryGeneration(MAX_DECODING_ATTEMPT_COUNT, () -> decodeRandomBytes(format)))
            .orElse(null);
  }

  /** Covers the scalars, and the definitions that only their parsers build consistently. */
  private Object generateLeaf(Class<?> type) {
    if (type.isEnum()) {
      return selectElement(List.of(type.getEnumConstants()));
    }
    int number = random.nextBoolean() ? random.nextInt(3) : random.nextInt(300);
    IndexMetadata index = GoldenIndex.DEFINITION;
    return switch (type.getSimpleName()) {
      case "Boolean" -> random.nextBoolean();
      case "Byte" -> Byte.valueOf((byte) number);
      case "Integer" -> Integer.valueOf(number);
      case "Long" -> Long.valueOf(number);
      case "Float" -> Float.valueOf(number / 4f);
      case "Double" -> Double.valueOf(number / 4d);
      case "String", "Object" -> "s" + number;
      case "BytesRef" -> new BytesRef("b" + number);
      case "Duration" -> Duration.ofMillis(number);
      case "OptionalLong" -> OptionalLong.of(number);
      case "KavraException" ->
          new KavraException(selectElement(List.of(ErrorType.values())), "reason");
      case "Mapping" -> random.nextInt(8) == 0 ? index.schema().mapping() : Mapping.EMPTY;
      case "FieldMapping" -> selectElement(List.copyOf(index.schema().mapping().getFields()));
      case "IndexSettings" -> index.settings();
      case "AnalysisSettings" -> index.schema().analysis();
      default -> null;
    };
  }

  private Object generateContainer(TypeToken<?> type, int depth) {
    Type[] parameters = type.getRawType().getTypeParameters();
    List<Object> elements = generateElements(type.resolveType(parameters[0]), depth);
    return switch (type.getRawType().getSimpleName()) {
      case "List", "Collection" -> elements;
      case "Set" -> new LinkedHashSet<>(elements.stream().limit(1).toList());
      case "SortedSet" -> new TreeSet<>(elements);
      case "Optional" -> elements.stream().findFirst();
      case "Supplier" ->
          Suppliers.ofInstance(generateValue(type.resolveType(parameters[0]), depth));
      case "Map", "SortedMap" -> {
        // One entry, because the iteration order of an immutable map differs between processes.
        Map<Object, Object> map =
            type.getRawType() == Map.class ? new HashMap<>() : new TreeMap<>();
        elements.stream()
            .limit(1)
            .forEach(
                key -> map.put(key, generateValue(type.resolveType(parameters[1]), depth + 1)));
        yield map;
      }
      default -> throw new AssertionError("ValueGenerator does not support " + type);
    };
  }

  private List<Object> generateElements(TypeToken<?> elementType, int depth) {
    return Stream.generate(() -> generateValue(elementType, depth + 1))
        .limit(depth >= MAX_DEPTH ? 0 : random.nextInt(3))
        .toList();
  }

  private Object generateRecord(TypeToken<?> type, int depth) {
    List<RecordComponent> components = List.of(type.getRawType().getRecordComponents());
    Object[] arguments =
        components.stream()
            .map(
                component ->
                    component.getAnnotatedType().isAnnotationPresent(Nullable.class)
                            && (depth >= MAX_DEPTH || random.nextInt(3) == 0)
                        ? null
                        : generateValue(type.resolveType(component.getGenericType()), depth + 1))
            .toArray();
    return ProductClasses.callUnchecked(
        () -> {
          Constructor<?> constructor =
              type.getRawType()
                  .getDeclaredConstructor(
                      components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
          constructor.setAccessible(true);
          return constructor.newInstance(arguments);
        });
  }

  /** Small bytes are valid as most tags and lengths. */
  private Object decodeRandomBytes(BinaryFormat format) {
    byte[] bytes = new byte[512];
    int bound = random.nextInt(2, 12);
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) random.nextInt(bound);
    }
    return format.codec().decode(bytes);
  }

  private static Object retryGeneration(int maxAttemptCount, Supplier<Object> generator) {
    for (int attempt = 1; ; attempt++) {
      try {
        return generator.get();
      } catch (RuntimeException e) {
        if (attempt == maxAttemptCount) {
          throw e;
        }
      }
    }
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
