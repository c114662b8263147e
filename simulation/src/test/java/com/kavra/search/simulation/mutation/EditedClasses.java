package com.kavra.search.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import com.kavra.search.simulation.mutation.DeliberateBug.Edit;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** Compiles edited copies of shipping classes, and loads the product with them. */
final class EditedClasses {
  private static final Path PROJECT_DIRECTORY =
      Path.of(System.getProperty("kavra.project.directory"));
  private static final String CLASS_PATH = System.getProperty("java.class.path");

  private EditedClasses() {}

  static URLClassLoader compileAndLoad(List<Edit> edits, Path directory) throws IOException {
    compileEdits(edits, directory);
    return createClassLoader(directory);
  }

  static void compileEdits(List<Edit> edits, Path directory) throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of("-proc:none", "-parameters", "-cp", CLASS_PATH, "-d", directory.toString()));
    for (Edit edit : edits) {
      Path source =
          PROJECT_DIRECTORY
              .resolve(edit.className().substring(0, edit.className().indexOf('.')))
              .resolve("src/main/java/com/kavra/search")
              .resolve(edit.className().replace('.', '/') + ".java");
      Path copy = directory.resolve(source.getFileName());
      boolean isEdited = Files.exists(copy);
      Files.writeString(copy, applyEdit(edit, Files.readString(isEdited ? copy : source)));
      if (!isEdited) {
        arguments.add(copy.toString());
      }
    }
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, null, null, arguments.toArray(String[]::new));
    assertThat(exitCode).as("the exit code of javac for %s", edits).isZero();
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
        new ClassLoader(EditedClasses.class.getClassLoader()) {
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
