package com.kavra.search.acceptance;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

/** Maven keeps the modules free of cycles. This does the same for the packages within them. */
final class PackageDependencyTest {
  @Test
  void acceptanceTestPackagesFormNoCycle() {
    slices()
        .matching("com.kavra.search.(**)")
        .should()
        .beFreeOfCycles()
        .check(new ClassFileImporter().importPackagesOf(PackageDependencyTest.class));
  }

  @Test
  void packagesFormNoCycle() {
    slices()
        .matching("com.kavra.search.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            new ClassFileImporter()
                .withImportOption(location -> !location.contains("/test-classes/"))
                .importPackages("com.kavra.search"));
  }
}
