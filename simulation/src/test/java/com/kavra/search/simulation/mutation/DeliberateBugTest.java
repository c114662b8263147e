package com.kavra.search.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.RandomRun;
import com.kavra.search.simulation.mutation.DeliberateBug.Edit;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Shows that the checkers can fail. Each bug is compiled into a copy of the classes that it edits,
 * and the simulation runs on those until a checker objects, so shipping code needs no switch for
 * it.
 */
final class DeliberateBugTest {
  private static final long MAX_SEED_COUNT = Long.getLong("kavra.seed.count", 20_000);
  private static final int SEEDS_PER_BATCH = 32;
  private static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("kavra.project.directory"));
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  @ParameterizedTest
  @EnumSource
  void editsMatchTheSourcesAndCompile(DeliberateBug bug, @TempDir Path directory)
      throws IOException {
    compileEdits(bug, directory);
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void isCaughtByAChecker(DeliberateBug bug, @TempDir Path directory) throws Exception {
    compileEdits(bug, directory);
    Optional<String> violation = Optional.empty();
    try (URLClassLoader loader = createClassLoader(directory)) {
      Method run = loader.loadClass(RandomRun.class.getName()).getMethod("run", long.class);
      for (long first = 0;
          violation.isEmpty() && first < MAX_SEED_COUNT;
          first += SEEDS_PER_BATCH) {
        violation =
            LongStream.range(first, first + SEEDS_PER_BATCH)
                .parallel()
                .mapToObj(seed -> findViolation(run, seed))
                .flatMap(Optional::stream)
                .findFirst();
      }
    }
    System.out.println(bug + ": " + violation.orElse("not caught"));
    assertThat(violation).isPresent();
  }

  /** Other failures, such as a cluster that does not settle, do not count as caught. */
  private static Optional<String> findViolation(Method run, long seed) {
    try {
      run.invoke(null, seed);
      return Optional.empty();
    } catch (InvocationTargetException e) {
      return Optional.of(e.getCause())
          .filter(cause -> cause.getClass().getSimpleName().equals("InvariantViolation"))
          .map(cause -> "seed " + seed + ", " + cause.getMessage());
    } catch (IllegalAccessException e) {
      throw new LinkageError("RandomRun.run must be public", e);
    }
  }

  private static void compileEdits(DeliberateBug bug, Path directory) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("-proc:none", "-parameters", "-cp", CLASS_PATH, "-d", directory.toString()));
    for (Edit edit : bug.getEdits()) {
      Path source =
          PROJECT_DIRECTORY
              .resolve(edit.className().substring(0, edit.className().indexOf('.')))
              .resolve("src/main/java/com/kavra/search")
              .resolve(edit.className().replace('.', '/') + ".java");
      Path copy = directory.resolve(source.getFileName());
      arguments.add(Files.writeString(copy, applyEdit(edit, Files.readString(source))).toString());
    }
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, arguments.toArray(String[]::new));
    assertThat(exitCode).as("the exit code of javac for %s", bug).isZero();
  }

  private static String applyEdit(Edit edit, String source) {
    String regex =
        edit.original()
            .replace(" ", "")
            .chars()
            .mapToObj(character -> Pattern.quote(Character.toString(character)))
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(regex).matcher(source);
    assertThat(matcher.results()).as("matches of %s", edit).hasSize(1);
    return matcher.replaceFirst(Matcher.quoteReplacement(edit.replacement()));
  }

  /** Loads our own classes afresh, the edited ones first, and shares the libraries. */
  private static URLClassLoader createClassLoader(Path editedClasses) throws IOException {
    List<URL> urls = new ArrayList<>(List.of(editedClasses.toUri().toURL()));
    for (String entry : CLASS_PATH.split(File.pathSeparator, -1)) {
      urls.add(Path.of(entry).toUri().toURL());
    }
    ClassLoader libraries =
        new ClassLoader(DeliberateBugTest.class.getClassLoader()) {
          @Override
          protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (name.startsWith("com.kavra.")) {
              throw new ClassNotFoundException(name);
            }
            return super.loadClass(name, resolve);
          }
        };
    return new URLClassLoader(urls.toArray(URL[]::new), libraries);
  }
}
