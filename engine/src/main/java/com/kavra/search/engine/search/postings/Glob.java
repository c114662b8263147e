package com.kavra.search.engine.search.postings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.kavra.search.scheduler.CurrentTask;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A wildcard pattern over UTF-8 terms. It is matched directly, in time proportional to the product
 * of the two lengths at worst, because an automaton can be exponential in the pattern's length and
 * its construction cannot yield. Immutable.
 */
public final class Glob {
  private static final int ANY_STRING = -1;
  private static final int ANY_CHARACTER = -2;

  /** Unsigned bytes and the two wildcards. */
  private final int[] symbols;

  private final boolean ignoresAsciiCase;

  /** A bit for the low five bits of each literal byte, which ASCII case does not change. */
  private final int literalBits;

  private Glob(IntArrayList symbols, boolean ignoresAsciiCase) {
    this.symbols = symbols.toIntArray();
    this.ignoresAsciiCase = ignoresAsciiCase;
    for (int i = 0; ignoresAsciiCase && i < this.symbols.length; i++) {
      this.symbols[i] = toLowerCase(this.symbols[i]);
    }
    this.literalBits =
        symbols
            .intStream()
            .filter(symbol -> symbol >= 0)
            .reduce(0, (bits, symbol) -> bits | 1 << symbol);
  }

  /** Parses a pattern with {@code *}, {@code ?} and backslash escapes. */
  public static Glob parse(String pattern, boolean ignoresAsciiCase) {
    byte[] bytes = pattern.getBytes(UTF_8);
    IntArrayList symbols = new IntArrayList();
    int position = 0;
    while (position < bytes.length) {
      byte next = bytes[position++];
      if (next == '\\' && position < bytes.length) {
        symbols.add(Byte.toUnsignedInt(bytes[position++]));
      } else {
        symbols.add(
            next == '*' ? ANY_STRING : next == '?' ? ANY_CHARACTER : Byte.toUnsignedInt(next));
      }
    }
    return new Glob(symbols, ignoresAsciiCase);
  }

  /** Returns the glob of {@code text} alone or, if {@code isPrefix}, followed by anything. */
  public static Glob fromLiteral(String text, boolean isPrefix, boolean ignoresAsciiCase) {
    IntArrayList symbols = new IntArrayList();
    for (byte next : text.getBytes(UTF_8)) {
      symbols.add(Byte.toUnsignedInt(next));
    }
    if (isPrefix) {
      symbols.add(ANY_STRING);
    }
    return new Glob(symbols, ignoresAsciiCase);
  }

  /** Returns the bytes that every matching term starts with. */
  public BytesRef getLiteralPrefix() {
    BytesRefBuilder prefix = new BytesRefBuilder();
    for (int symbol : symbols) {
      if (symbol < 0 || (ignoresAsciiCase && symbol >= 'a' && symbol <= 'z')) {
        break;
      }
      prefix.append((byte) symbol);
    }
    return prefix.get();
  }

  /** Returns whether the whole of {@code term} matches. */
  public boolean matches(BytesRef term) {
    int termBits = 0;
    for (int i = term.offset; i < term.offset + term.length; i++) {
      termBits |= 1 << term.bytes[i];
    }
    return (literalBits & ~termBits) == 0 && matchesSymbols(term);
  }

  private boolean matchesSymbols(BytesRef term) {
    int end = term.offset + term.length;
    int position = term.offset;
    int symbolIndex = 0;
    // On a mismatch, the last * takes one more character. Earlier ones need never be revisited.
    int retrySymbolIndex = -1;
    int retryPosition = 0;
    while (position < end) {
      int symbol = symbolIndex < symbols.length ? symbols[symbolIndex] : Integer.MIN_VALUE;
      int next = Byte.toUnsignedInt(term.bytes[position]);
      if (symbol == (ignoresAsciiCase ? toLowerCase(next) : next)) {
        symbolIndex++;
        position++;
      } else if (symbol == ANY_CHARACTER) {
        symbolIndex++;
        position = skipCharacter(term.bytes, position, end);
      } else if (symbol == ANY_STRING) {
        if (++symbolIndex == symbols.length) {
          return true;
        }
        retrySymbolIndex = symbolIndex;
        retryPosition = position;
      } else if (retrySymbolIndex >= 0) {
        CurrentTask.pollPreemption();
        symbolIndex = retrySymbolIndex;
        retryPosition = findNextStart(term.bytes, retryPosition, end, symbols[symbolIndex]);
        position = retryPosition;
      } else {
        return false;
      }
    }
    while (symbolIndex < symbols.length && symbols[symbolIndex] == ANY_STRING) {
      symbolIndex++;
    }
    return symbolIndex == symbols.length;
  }

  long getMemoryBytes() {
    return (long) symbols.length * Integer.BYTES;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Glob that
        && ignoresAsciiCase == that.ignoresAsciiCase
        && Arrays.equals(symbols, that.symbols);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(symbols);
  }

  /**
   * Returns the first character after {@code position} that may match {@code symbol}, or {@code
   * end}.
   */
  private int findNextStart(byte[] utf8, int position, int end, int symbol) {
    if (symbol == ANY_CHARACTER || symbol == ANY_STRING || ignoresAsciiCase) {
      return skipCharacter(utf8, position, end);
    }
    // The symbol is the first byte of a character, so it equals no continuation byte.
    int next = position + 1;
    while (next < end && utf8[next] != (byte) symbol) {
      next++;
    }
    return next;
  }

  private static int skipCharacter(byte[] utf8, int position, int end) {
    int next = position + 1;
    while (next < end && (utf8[next] & 0xC0) == 0x80) {
      next++;
    }
    return next;
  }

  private static int toLowerCase(int symbol) {
    return symbol >= 'A' && symbol <= 'Z' ? symbol + ('a' - 'A') : symbol;
  }
}
