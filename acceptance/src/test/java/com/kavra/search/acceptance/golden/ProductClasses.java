package com.kavra.search.acceptance.golden;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** Reflective access to the main classes, so that no format has to be public or registered. */
final class ProductClasses {
  private static final List<Class<?>> CLASSES =
      new ClassFileImporter()
              .withImportOption(location -> !location.contains("test-classes"))
              .importPackages(
                  Stream.of("model", "transport", "replication", "engine", "cluster", "server")
                      .map(module -> "com.kavra.search." + module)
                      .toList())
              .stream()
              // It cannot load without the optional Vector API.
              .filter(type -> !type.getSimpleName().equals("VectorCompaction"))
              .sorted(Comparator.comparing(JavaClass::getName))
              .<Class<?>>map(JavaClass::reflect)
              .toList();

  private ProductClasses() {}

  static List<Field> listConstants(Class<?> constantType) {
    return CLASSES.stream()
        .flatMap(type -> Stream.of(type.getDeclaredFields()))
        .filter(field -> Modifier.isStatic(field.getModifiers()) && field.getType() == constantType)
        .toList();
  }

  /** Returns the class whose binary name without the package is {@code name}. */
  static Class<?> findClass(String name) {
    return CLASSES.stream()
        .filter(type -> type.getName().endsWith("." + name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no main class is named " + name));
  }

  static List<Class<?>> listImplementations(Class<?> supertype) {
    return CLASSES.stream()
        .filter(
            type -> supertype.isAssignableFrom(type) && !Modifier.isAbstract(type.getModifiers()))
        .toList();
  }

  static Object readField(Field field, Object owner) {
    field.setAccessible(true);
    return callUnchecked(() -> field.get(owner));
  }

  static <T> T callUnchecked(Callable<T> call) {
    try {
      return call.call();
    } catch (Exception e) {
      throw new IllegalArgumentException(e);
    }
  }
}
