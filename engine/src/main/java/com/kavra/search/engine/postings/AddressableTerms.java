package com.kavra.search.engine.postings;

import org.apache.lucene.util.BytesRef;

/**
 * Terms that each have a permanent address, by which an index of them can refer to them. Addresses
 * ascend from 0, and a term that is added later gets a higher one.
 */
public interface AddressableTerms extends FieldTerms {
  int getTermCount();

  @Override
  AddressIterator openIterator();

  /** An iterator that also moves by address. */
  interface AddressIterator extends TermIterator {
    /** Moves to the term at {@code address}, and returns it. */
    BytesRef seekAddress(long address);

    /** Returns the address after that of the current term, which is the next term's. */
    long getNextAddress();

    /** Loads a term into the processor's cache. The result has no meaning. */
    long touchAddress(long address);
  }
}
