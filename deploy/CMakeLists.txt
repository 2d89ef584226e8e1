# The Debian package: `make package`. It has every variant, and no drill image.

set(in_package COMPONENT server EXCLUDE_FROM_ALL)
# The program finds the images beside its own folder, as it does in the build tree.
install(TARGETS keelhold DESTINATION lib/keelhold/bin ${in_package})
configure_file(keelhold-container ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/keelhold-container COPYONLY)
install(PROGRAMS keelhold-container DESTINATION lib/keelhold/bin ${in_package})
install(DIRECTORY ${KEELHOLD_IMAGES}/ DESTINATION lib/keelhold/images USE_SOURCE_PERMISSIONS ${in_package})
file(CREATE_LINK ../lib/keelhold/bin/keelhold ${CMAKE_CURRENT_BINARY_DIR}/keelhold SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/keelhold DESTINATION bin ${in_package})

install(DIRECTORY systemd/ DESTINATION lib/systemd/system ${in_package})
install(FILES debian/keelhold.sysusers DESTINATION lib/sysusers.d RENAME keelhold.conf ${in_package})
install(FILES cluster.toml three-sites.toml prometheus/alerts.yml prometheus/gateway_alerts.yml prometheus/prometheus.yml DESTINATION share/keelhold ${in_package})
install(FILES debian/keelhold.modules DESTINATION lib/modules-load.d RENAME keelhold.conf ${in_package})
install(FILES debian/keelhold.sysctl DESTINATION lib/sysctl.d RENAME 50-keelhold.conf ${in_package})
install(DIRECTORY ../docs/ DESTINATION share/doc/keelhold ${in_package})

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The Keelhold authors <keelhold@example.org>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "payment ledger that outlasts the loss of any replica to an attacker")
set(CPACK_DEBIAN_SERVER_DESCRIPTION "A Byzantine-fault-tolerant ledger whose replicas are wiped and rebuilt on a
schedule, without a pause. This package has the command line, every compilation
of the replica and the vault, systemd units, and Prometheus alert rules.")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL server)
set(CPACK_DEBIAN_SERVER_PACKAGE_NAME keelhold)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "bubblewrap, lld-19, systemd | systemd-sysusers")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS time-daemon)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
