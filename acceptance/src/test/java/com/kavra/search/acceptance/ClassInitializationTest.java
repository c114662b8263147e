package com.kavra.search.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.graph.Traverser;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A subtype is initialized after its supertype. If the supertype's initializer creates an instance
 * of it, two threads that start at different ends deadlock.
 */
final class ClassInitializationTest {
  @Test
  void noInitializerInstantiatesAnAccessibleSubtype() {
    List<String> cycles = new ArrayList<>();
    for (JavaClass type :
        new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("com.kavra.search")) {
      for (JavaCodeUnit unit :
          Traverser.forGraph(ClassInitializationTest::listCallees)
              .breadthFirst(type.getStaticInitializer().stream().toList())) {
        JavaClass owner = unit.getOwner();
        if (unit.isConstructor()
            && !owner.equals(type)
            && owner.isAssignableTo(type.getName())
            && !owner.isAnonymousClass()
            && !owner.getModifiers().contains(JavaModifier.PRIVATE)
            && isInitializedBySubtypes(type)) {
          cycles.add(type.getName() + " -> " + owner.getName());
        }
      }
    }
    assertThat(cycles).isEmpty();
  }

  private static List<JavaCodeUnit> listCallees(JavaCodeUnit caller) {
    return caller.getCallsFromSelf().stream()
        .<JavaCodeUnit>flatMap(call -> call.getTarget().resolveMember().stream())
        .toList();
  }

  private static boolean isInitializedBySubtypes(JavaClass type) {
    return !type.isInterface()
        || Stream.of(type.reflect().getDeclaredMethods()).anyMatch(Method::isDefault);
  }
}
