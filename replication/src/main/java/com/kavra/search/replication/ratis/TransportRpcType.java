package com.kavra.search.replication.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Makes Ratis use the node's transport in place of gRPC, which saves a port, a second TLS setup and
 * a second Netty. Public only because Ratis instantiates it by name.
 */
public final class TransportRpcType implements RpcType {
  static final String RPC_PARAMETER = "kavra.rpc";

  @Override
  public String name() {
    return TransportRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    TransportRpc rpc = parameters.getNonNull(RPC_PARAMETER, TransportRpc.class);
    return new ServerFactory() {
      @Override
      public RpcType getRpcType() {
        return TransportRpcType.this;
      }

      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        rpc.setServer(server);
        return rpc;
      }

      @Override
      public LogAppender newLogAppender(
          RaftServer.Division division, LeaderState state, FollowerInfo follower) {
        return new NotifyingAppender(division, state, follower);
      }
    };
  }
}
