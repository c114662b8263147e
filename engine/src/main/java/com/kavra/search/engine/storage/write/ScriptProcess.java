package com.kavra.search.engine.storage.write;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.List;

/**
 * Executes one script of version 4 in a JVM of its own, which has the heap for the largest work
 * limit. Replicas with larger heaps have applied the entry, so this one may not refuse it. See
 * journal/bug-script-result-exhausts-heap.md.
 */
final class ScriptProcess {
  private static final List<String> JVM_OPTIONS =
      List.of("-Xms32m", "-Xmx1500m", "-XX:+UseSerialGC", "-Xlog:disable");

  private ScriptProcess() {}

  /** Runs one process at a time. A failure is no outcome, and stops the replica. */
  static synchronized ScriptExecution.Outcome executeScript(ScriptExecution execution) {
    ProcessBuilder builder =
        new ProcessBuilder(Path.of(System.getProperty("java.home"), "bin", "java").toString())
            .redirectError(Redirect.INHERIT);
    builder.command().addAll(JVM_OPTIONS);
    builder.command().add(ScriptProcess.class.getName());
    // The variables of the node may have JVM options.
    builder.environment().keySet().removeIf(name -> name.contains("JAVA"));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    try {
      return exchangeObjects(builder.start(), execution);
    } catch (IOException | ClassNotFoundException e) {
      throw new IllegalStateException(
          "cannot execute a large script in a separate JVM; start the node once with a heap of 1 GB",
          e);
    }
  }

  private static ScriptExecution.Outcome exchangeObjects(Process process, ScriptExecution execution)
      throws IOException, ClassNotFoundException {
    try {
      try (ObjectOutputStream output = new ObjectOutputStream(process.getOutputStream())) {
        output.writeObject(execution);
      }
      try (ObjectInputStream input = new ObjectInputStream(process.getInputStream())) {
        return (ScriptExecution.Outcome) input.readObject();
      }
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws IOException, ClassNotFoundException {
    ScriptExecution execution = (ScriptExecution) new ObjectInputStream(System.in).readObject();
    ObjectOutputStream output = new ObjectOutputStream(System.out);
    output.writeObject(execution.executeLocally());
    output.flush();
  }
}
