package com.kavra.search.benchmark.deployment;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.IntStream;

/** CPU numbers, written as {@code taskset} takes them: {@code 0-3,8}. */
public record CoreList(List<Integer> cores) {
  public static CoreList parseCores(String text) {
    if (!text.matches("\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*")) {
      throw new IllegalArgumentException("cores must be a list such as 0-3,8, got " + text);
    }
    return new CoreList(
        Splitter.on(',').splitToStream(text).flatMapToInt(CoreList::parseRange).boxed().toList());
  }

  /** Pins every thread of this process, and thereby the processes that it starts. */
  public void pinCurrentProcess() {
    Commands.runCommand(
        List.of(
            "taskset", "-a", "-p", "-c", toString(), Long.toString(ProcessHandle.current().pid())));
  }

  /** Returns share {@code index} of {@code count} near-equal shares, each of at least one core. */
  CoreList getShare(int index, int count) {
    int start = index * cores.size() / count;
    return new CoreList(
        cores.subList(start, Math.max(start + 1, (index + 1) * cores.size() / count)));
  }

  @Override
  public String toString() {
    return Joiner.on(',').join(cores);
  }

  private static IntStream parseRange(String range) {
    List<String> bounds = Splitter.on('-').splitToList(range);
    int first = Integer.parseInt(bounds.getFirst());
    int last = Integer.parseInt(bounds.getLast());
    if (first > last) {
      throw new IllegalArgumentException("a range of cores must ascend, got " + range);
    }
    return IntStream.rangeClosed(first, last);
  }
}
