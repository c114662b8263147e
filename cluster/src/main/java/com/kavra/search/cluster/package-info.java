/**
 * One node's part of the cluster: its composition root, and the interfaces to the control plane.
 */
@NullMarked
package com.kavra.search.cluster;

import org.jspecify.annotations.NullMarked;
