package com.kavra.search.acceptance.golden;

import com.google.common.primitives.Longs;
import com.kavra.search.model.KavraException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a decoded value holds. Equal bytes alone would not show two fields or enum constants that
 * were swapped in both the reader and the writer.
 *
 * @param scalarsByPath the numbers, strings and enum constants that differ from their default
 * @param variants the record types, the components with such a scalar, and the enum constants
 */
record ValueDescription(Map<String, String> scalarsByPath, Set<String> variants) {
  private static final Set<String> DEFAULT_SCALARS = Set.of("0", "0.0", "false", "");

  static ValueDescription describeValue(Object value) {
    var description =
        new ValueDescription(new LinkedHashMap<>(), new TreeSet<>(Set.of("any value")));
    description.addValue("", "value", value);
    return description;
  }

  private void addValue(String path, String component, Object value) {
    switch (value) {
      case null -> {}
      case Enum<?> constant -> {
        variants.add(constant.getDeclaringClass().getSimpleName() + "." + constant.name());
        scalarsByPath.put(path, constant.name());
      }
      case Number _, Boolean _, String _ -> {
        if (!DEFAULT_SCALARS.contains(value.toString())) {
          variants.add(component);
          scalarsByPath.put(path, value.toString());
        }
      }
      case byte[] bytes -> addValue(path, component, HexFormat.of().formatHex(bytes));
      case long[] numbers -> addValue(path, component, Longs.asList(numbers));
      case Optional<?> optional -> addValue(path, component, optional.orElse(null));
      case KavraException error -> addValue(path, component, error.getType());
      case Map<?, ?> map -> addValue(path, component, List.of(map.keySet(), map.values()));
      case Collection<?> elements -> {
        int index = 0;
        for (Object element : elements) {
          addValue(path + "/" + index++, component, element);
        }
      }
      case Record _ -> {
        Class<?> type = value.getClass();
        String typeName = type.getName().substring(type.getPackageName().length() + 1);
        variants.add(typeName);
        for (Field field : type.getDeclaredFields()) {
          if (!Modifier.isStatic(field.getModifiers())) {
            addValue(
                path + "/" + field.getName(),
                typeName + "." + field.getName(),
                ProductClasses.readField(field, value));
          }
        }
      }
      default -> variants.add(component);
    }
  }
}
