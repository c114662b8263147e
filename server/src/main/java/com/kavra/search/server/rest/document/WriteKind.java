package com.kavra.search.server.rest.document;

import java.util.Locale;

/** The four kinds of write, named as in a bulk request. */
enum WriteKind {
  INDEX,
  CREATE,
  UPDATE,
  DELETE;

  private final String actionName = name().toLowerCase(Locale.ROOT);

  String getActionName() {
    return actionName;
  }
}
