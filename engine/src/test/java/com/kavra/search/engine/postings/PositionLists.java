package com.kavra.search.engine.postings;

import com.kavra.search.engine.postings.file.IntSequence;
import com.kavra.search.engine.postings.set.DocumentSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Converts postings to plain collections, which tests compare. */
public final class PositionLists {
  private PositionLists() {}

  /** Returns the positions of a text term by document. */
  public static SortedMap<Integer, List<Integer>> readPositions(TermPostings postings) {
    SortedMap<Integer, List<Integer>> positions = new TreeMap<>();
    int[] documents = listMembers(postings.getDocuments());
    IntSequence firstPositions = postings.getFirstPositions();
    for (int rank = 0; rank < documents.length; rank++) {
      positions.put(documents[rank], new ArrayList<>(List.of(firstPositions.get(rank))));
    }
    int[] repeating = listMembers(postings.getRepeatingDocuments());
    IntSequence starts = postings.getLaterStarts();
    IntSequence laterPositions = postings.getLaterPositions();
    for (int rank = 0; rank < repeating.length; rank++) {
      for (int i = starts.get(rank); i < starts.get(rank + 1); i++) {
        positions.get(repeating[rank]).add(laterPositions.get(i));
      }
    }
    return positions;
  }

  static int[] listMembers(DocumentSet set) {
    int[] members = new int[set.getSize()];
    set.copyMembers(0, members, 0, members.length);
    return members;
  }
}
