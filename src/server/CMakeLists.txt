add_layer(server
  DEPENDS hivegraph_legacy hivegraph_cluster hivegraph_storage hivegraph_runtime external_openssl
  TEST_DEPENDS hivegraph_simulated_runtime)

# Embeds the dashboard as a raw string literal.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS monitoring/dashboard.html)
file(READ monitoring/dashboard.html dashboard_html)
file(CONFIGURE OUTPUT dashboard_html.inc CONTENT "R\"html(@dashboard_html@)html\"" @ONLY)
target_include_directories(hivegraph_server PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
