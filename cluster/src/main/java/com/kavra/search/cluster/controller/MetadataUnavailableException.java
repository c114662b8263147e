package com.kavra.search.cluster.controller;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;

/**
 * The metadata group confirmed no read or change of this controller, as when its leader changes.
 */
final class MetadataUnavailableException extends KavraException {
  MetadataUnavailableException(String reason) {
    super(ErrorType.UNAVAILABLE, reason);
  }
}
