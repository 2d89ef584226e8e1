"""The drills' images have a back door, and must not slip into a real cluster."""

from harness import keelhold
from harness.known_bug import expect, known_bug
from harness.programs import BUILD
from test_plans import EXAMPLE


@known_bug("C751")
def test_drill_images_are_refused_or_named_unless_the_plan_is_a_drill(scratch):
    plan, images, made = scratch / "plan.toml", scratch / "next", scratch / "made"
    plan.write_text(EXAMPLE)
    images.symlink_to(BUILD / "images-drill")
    result = keelhold("deploy", "--plan", plan, "--dir", made, "--images", images, check=False)
    if result.returncode != 0:
        assert "drill" in result.stderr
    else:
        shown = keelhold("admin", "show", made / "founding.motion").stdout
        warnings = [line for line in shown.lower().splitlines() if "drill" in line and "drill = false" not in line]
        expect(warnings, "the signers are told nothing")
