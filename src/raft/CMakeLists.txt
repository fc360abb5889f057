add_layer(raft DEPENDS hivegraph_base)
