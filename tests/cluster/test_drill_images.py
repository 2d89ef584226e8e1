"""The drills' images have a back door, and must not slip into a real cluster."""

from harness import keelhold
from harness.programs import BUILD
from test_plans import EXAMPLE


def test_drill_images_are_refused_unless_the_plan_is_a_drill(scratch):
    plan, drill_plan, images, motion = (scratch / name for name in ("plan.toml", "drill.toml", "next", "motion"))
    real, drill, made = scratch / "real", scratch / "drill", scratch / "made"
    plan.write_text(EXAMPLE)
    drill_plan.write_text("drill = true\n" + EXAMPLE)
    images.symlink_to(BUILD / "images-drill")
    keelhold("deploy", "--plan", plan, "--dir", real)
    keelhold("deploy", "--plan", drill_plan, "--dir", drill, "--images", images)
    for command in (["deploy", "--plan", plan, "--dir", made],
                    ["up", "--detach", "--dir", made],
                    ["admin", "approve-images", "--dir", real, "--propose", motion],
                    ["recover", "--dir", real],
                    ["recover", "--dir", drill, "--plan", plan, "--into", made]):
        result = keelhold(*command, "--images", images, check=False)
        assert result.returncode == 1 and "back door" in result.stderr, command
        assert not motion.exists() and not (made / "images").exists()
