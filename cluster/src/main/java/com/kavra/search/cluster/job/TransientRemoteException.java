package com.kavra.search.cluster.job;

import com.kavra.search.model.ErrorType;
import com.kavra.search.model.KavraException;

/** A {@link RemoteSource} or a proxy before it is overloaded or restarting, so the job retries. */
public final class TransientRemoteException extends KavraException {
  public TransientRemoteException(ErrorType type, String message) {
    super(type, message);
  }
}
