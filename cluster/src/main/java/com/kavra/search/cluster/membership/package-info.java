/**
 * A node's own membership: its identity and data directory, joining, the disk-epoch check (I11),
 * and opening and deleting replicas as the cluster map directs. See journal/membership.md.
 */
@NullMarked
package com.kavra.search.cluster.membership;

import org.jspecify.annotations.NullMarked;
