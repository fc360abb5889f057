# Installation of the binary and the C++ client, and the Debian package.
include(CMakePackageConfigHelpers)

install(TARGETS hivegraph hivegraph_client RUNTIME DESTINATION bin ARCHIVE DESTINATION lib)
install(DIRECTORY src/client/include/ DESTINATION include)
# A program that asks for 0.1 also builds with this release.
write_basic_package_version_file(hivegraph-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES cmake/hivegraph-config.cmake ${CMAKE_BINARY_DIR}/hivegraph-config-version.cmake
  DESTINATION lib/cmake/hivegraph)
install(FILES LICENSE DESTINATION share/doc/hivegraph RENAME copyright)
# The licenses of the libraries that the binary contains. Slim images can lack these files.
foreach(library libabsl libboost1.81 libbz2 libcli11 libfmt libjemalloc liblz4 librocksdb
    libsnappy libspdlog libssl libtomlplusplus libxxhash libzstd nlohmann-json3 zlib1g)
  file(REAL_PATH /usr/share/doc/${library}-dev/copyright license_path)
  install(FILES ${license_path} DESTINATION share/doc/hivegraph/licenses RENAME ${library} OPTIONAL)
endforeach()
install(FILES docs/installation.md DESTINATION share/doc/hivegraph)
install(FILES packaging/alerts.yml packaging/haproxy.cfg DESTINATION share/hivegraph)

# Only the package installs these, because they have fixed system paths.
install(FILES packaging/hivegraph.service DESTINATION /lib/systemd/system
  COMPONENT service EXCLUDE_FROM_ALL)
install(FILES packaging/hivegraph.toml DESTINATION /etc/hivegraph
  COMPONENT service EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "The Hivegraph Authors")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Distributed graph store for follower graphs")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS redis-tools)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA packaging/debian/*)
include(CPack)
