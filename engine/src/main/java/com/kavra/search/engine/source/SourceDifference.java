package com.kavra.search.engine.source;

import com.kavra.search.model.codec.BinaryWriter;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Finds the partial update that turns one document's JSON into another's, byte for byte. */
public final class SourceDifference {
  private SourceDifference() {}

  /**
   * Returns an object with those top-level members of {@code newSource} whose values differ from
   * {@code oldSource}, or null if any other byte differs or a changed value is an object.
   */
  public static byte @Nullable [] findValuePatch(byte[] oldSource, byte[] newSource) {
    Iterator<JsonMember> oldMembers = JsonMember.listMembers(oldSource, 0).values().iterator();
    BinaryWriter patch = new BinaryWriter().writeByte('{');
    int oldOffset = 0;
    int newOffset = 0;
    for (JsonMember member : JsonMember.listMembers(newSource, 0).values()) {
      JsonMember old = oldMembers.hasNext() ? oldMembers.next() : null;
      if (old == null
          || !Arrays.equals(
              oldSource, oldOffset, old.valueStart(), newSource, newOffset, member.valueStart())) {
        return null;
      }
      oldOffset = old.end();
      newOffset = member.end();
      if (!Arrays.equals(
          oldSource, old.valueStart(), oldOffset, newSource, member.valueStart(), newOffset)) {
        if (old.isObject() || member.isObject()) {
          return null;
        }
        if (patch.getSize() > 1) {
          patch.writeByte(',');
        }
        patch.writeRawBytes(newSource, member.start(), newOffset - member.start());
      }
    }
    return Arrays.equals(
            oldSource, oldOffset, oldSource.length, newSource, newOffset, newSource.length)
        ? patch.writeByte('}').toByteArray()
        : null;
  }
}
