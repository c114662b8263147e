package com.kavra.search.cluster.controller;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.kavra.search.cluster.ClusterStatus;
import com.kavra.search.model.KavraException;
import com.kavra.search.model.NodeId;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link ControllerRequest}. Errors travel as {@link KavraException}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface ControllerReply {
  /** The node is not the controller and did nothing. */
  record NotController(@Nullable NodeId controllerHint) implements ControllerReply {}

  /** The controller could not finish the request, which its successor may. */
  record Interrupted(String reason) implements ControllerReply {}

  /**
   * The controller did nothing, because the request changes an index that its sender did not know.
   */
  record StaleMap() implements ControllerReply {}

  /** A request that was carried out, and whose effect is in the map of {@code mapVersion}. */
  sealed interface Accepted extends ControllerReply {
    long mapVersion();
  }

  record Done(long mapVersion) implements Accepted {}

  record MoveStarted(long mapVersion, long moveId) implements Accepted {}

  record Status(long mapVersion, ClusterStatus status) implements Accepted {}
}
